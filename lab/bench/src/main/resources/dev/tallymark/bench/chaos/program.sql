-- The checks on the program at hand, given `expected(tuple, stamp)` and
-- `wanted(tuple, stream, depot, through)`. Each view that Check names must be empty.

CREATE OR REPLACE TABLE heard AS FROM answer WHERE program = getvariable('program');
CREATE OR REPLACE VIEW told AS FROM progress WHERE program = getvariable('program');

-- The subscribers that came after all others had stopped, and were told that they have everything.
CREATE OR REPLACE VIEW complete AS
SELECT DISTINCT subscriber FROM told WHERE subscriber <> 'first' AND through >= getvariable('through');

CREATE OR REPLACE VIEW wrong_answer AS SELECT tuple, node, time FROM heard ANTI JOIN expected USING (tuple);

CREATE OR REPLACE VIEW absent_answer AS
SELECT subscriber, tuple FROM complete, expected EXCEPT SELECT subscriber, tuple FROM heard;

CREATE OR REPLACE VIEW withdrawn_answer AS
SELECT c.subscriber, h.tuple FROM complete c, heard h WHERE h.subscriber = 'first'
EXCEPT SELECT subscriber, tuple FROM heard;

CREATE OR REPLACE VIEW repeated_answer AS
SELECT tuple, subscriber, connection, node FROM heard GROUP BY ALL HAVING count(*) > 1;

CREATE OR REPLACE VIEW false_progress AS
SELECT e.tuple, e.subscriber, e.stamp, p.time
FROM (FROM expected, (SELECT DISTINCT subscriber FROM told)) e
ASOF JOIN (SELECT subscriber, through, min(time) OVER (PARTITION BY subscriber ORDER BY through DESC) AS time FROM told) p
  ON p.subscriber = e.subscriber AND p.through >= e.stamp
LEFT JOIN (SELECT subscriber, tuple, min(time) AS time FROM heard GROUP BY ALL) h
  ON h.subscriber = e.subscriber AND h.tuple = e.tuple
WHERE h.time IS NULL OR h.time > p.time;

CREATE OR REPLACE VIEW early_answer AS
SELECT w.*, h.time
FROM wanted w
JOIN (SELECT tuple, min(time) AS time FROM heard GROUP BY tuple) h USING (tuple)
ASOF LEFT JOIN closing c ON c.depot = w.depot AND c.through >= w.through
WHERE c.time IS NULL OR c.time > h.time;

CREATE OR REPLACE VIEW bad_label AS
SELECT tuple, is_final, seal, needs FROM heard SEMI JOIN expected USING (tuple)
WHERE NOT is_final OR (seal IS NULL) <> (needs IS NULL) OR (seal IS NULL) = (tuple IN (SELECT tuple FROM wanted));

-- Each label's needs, depot by depot.
CREATE OR REPLACE TABLE labeled AS
SELECT seal, needs, part[1] AS stream, r.depot, part[2]::BIGINT AS through
FROM (
  SELECT seal, needs, string_split(unnest(string_split(needs, ' ')), ':') AS part
  FROM (SELECT DISTINCT seal, needs FROM heard)), region r
WHERE part[3] = 'all' OR list_contains(string_split(part[3], ','), r.depot);

CREATE OR REPLACE VIEW weak_seal AS
SELECT w.*, h.needs FROM wanted w JOIN (SELECT DISTINCT tuple, seal, needs FROM heard WHERE seal IS NOT NULL) h USING (tuple)
ANTI JOIN labeled l
  ON l.seal = h.seal AND l.needs = h.needs AND l.stream = w.stream AND l.depot = w.depot AND l.through >= w.through;

CREATE OR REPLACE VIEW thin_evidence AS
SELECT l.seal, k.node, l.stream, l.depot, l.through
FROM labeled l JOIN (FROM lookup WHERE status = 200) k USING (seal)
ANTI JOIN mark m ON m.time = k.time AND m.stream = l.stream AND m.depot = l.depot AND m.through >= l.through;
