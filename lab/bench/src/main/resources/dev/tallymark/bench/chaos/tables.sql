-- The record of a chaos run: one tab-separated file for each table. `time` is the clients' one
-- clock, in microseconds; no two are equal. A `tuple` is a row's values with spaces between.

CREATE TABLE region(depot TEXT, name TEXT);
CREATE TABLE route_stop(route TEXT, depot TEXT);
CREATE TABLE tally(node TEXT);

-- A fact is sent until its depot acknowledges or refuses it, and recorded then.
CREATE TABLE fact(time BIGINT, acked BOOLEAN, stream TEXT, depot TEXT, t BIGINT, tuple TEXT);
-- A close and a removal are recorded before they are sent.
CREATE TABLE closing(time BIGINT, depot TEXT, through BIGINT);
CREATE TABLE removal(time BIGINT, program TEXT);
CREATE TABLE program(time BIGINT, program TEXT, workload TEXT, since BIGINT);
-- Every depot has acknowledged the last close.
CREATE TABLE ending(time BIGINT, through BIGINT);

-- A program's subscribers are `first`, which moves from node to node, and then `last at NODE`.
-- `needs` is a list of STREAM:THROUGH:DEPOTS.
CREATE TABLE answer(time BIGINT, program TEXT, subscriber TEXT, connection INT, node TEXT,
                    tuple TEXT, is_final BOOLEAN, seal TEXT, needs TEXT);
CREATE TABLE progress(time BIGINT, program TEXT, subscriber TEXT, connection INT, node TEXT, through BIGINT);

-- A mark has the time of its lookup.
CREATE TABLE lookup(time BIGINT, program TEXT, seal TEXT, node TEXT, status INT);
CREATE TABLE mark(time BIGINT, depot TEXT, stream TEXT, through BIGINT, facts BIGINT);

CREATE TABLE audited(node TEXT, stream TEXT, tuple TEXT);
CREATE TABLE audit(time BIGINT, node TEXT, depot TEXT);

-- Empty if facts are kept for ever.
CREATE TABLE retention(millis BIGINT);
CREATE TABLE too_old(time BIGINT, program TEXT, since BIGINT);

CREATE TABLE fault(time BIGINT, what TEXT);
CREATE TABLE deadline(time BIGINT, through BIGINT);
CREATE TABLE complaint(time BIGINT, what TEXT);
