-- The checks on a run as a whole. Each view that Check names must be empty.

SET VARIABLE through = (SELECT max(through) FROM ending);
SET VARIABLE since = 0::BIGINT;

CREATE VIEW acked AS FROM fact WHERE acked;
CREATE VIEW kept AS FROM program ANTI JOIN removal USING (program);

-- The streams as the workloads' queries read them, for the program at hand.
CREATE VIEW input AS
SELECT stream, depot, t, string_split(tuple, ' ') AS v FROM acked WHERE t >= getvariable('since');
CREATE VIEW scan AS
SELECT t AS sent, v[1] AS parcel, depot, t, v[4] AS route, v[5] AS status, TRY_CAST(v[6] AS BIGINT) AS due
FROM input WHERE stream = 'scan';
CREATE VIEW dispatch AS SELECT t AS sent, v[1] AS parcel, depot, v[3] AS onward, t FROM input WHERE stream = 'dispatch';
CREATE VIEW packed AS SELECT t AS sent, v[1] AS item, v[2] AS container, depot, t FROM input WHERE stream = 'packed';
CREATE VIEW customs AS SELECT t AS sent, v[1] AS parcel, depot, t, v[4] AS action FROM input WHERE stream = 'customs';

CREATE VIEW lost_fact AS
SELECT a.node, f.stream, f.tuple FROM acked f JOIN audit a USING (depot)
WHERE NOT EXISTS (FROM retention WHERE f.t <= getvariable('through') - millis)
EXCEPT FROM audited;

CREATE VIEW refused_program AS
FROM too_old o WHERE NOT EXISTS (FROM retention, closing c WHERE c.time < o.time AND o.since <= c.through - millis);

CREATE VIEW stray_fact AS FROM audited ANTI JOIN acked USING (stream, tuple);

CREATE VIEW unaudited_depot AS
SELECT depot FROM region LEFT JOIN audit USING (depot) GROUP BY depot HAVING count(DISTINCT node) < 2;

CREATE TABLE counted AS
SELECT depot, stream, t, sum(count(DISTINCT tuple)) OVER (PARTITION BY depot, stream ORDER BY t) AS facts
FROM acked GROUP BY depot, stream, t;

CREATE VIEW false_mark AS
SELECT m.*, c.facts AS truth
FROM (SELECT depot, stream, through, facts, min(time) AS time FROM mark GROUP BY ALL) m
ASOF LEFT JOIN counted c ON c.depot = m.depot AND c.stream = m.stream AND c.t <= m.through
LEFT JOIN closing s ON s.depot = m.depot AND s.through = m.through
WHERE m.facts <> coalesce(c.facts, 0) OR s.time IS NULL OR s.time > m.time;

CREATE VIEW lost_seal AS
SELECT l.program, seal, node, status FROM lookup l LEFT JOIN removal r USING (program)
WHERE status <> 200 AND NOT (status = 410 AND coalesce(r.time < l.time, false))
UNION ALL
SELECT program, seal, node, NULL
FROM (SELECT DISTINCT program, seal FROM answer SEMI JOIN kept USING (program) WHERE seal IS NOT NULL) s
CROSS JOIN tally
ANTI JOIN (FROM lookup WHERE time > (SELECT time FROM ending)) USING (program, seal, node);

CREATE VIEW stuck AS
SELECT program, 'first' AS subscriber, d.through FROM kept k, deadline d
WHERE k.program = k.workload AND NOT EXISTS (
  FROM progress p WHERE p.program = k.program AND p.subscriber = 'first' AND p.through >= d.through AND p.time <= d.time)
UNION ALL
SELECT program, subscriber, getvariable('through')
FROM kept CROSS JOIN (SELECT 'last at ' || node AS subscriber FROM tally UNION ALL SELECT 'first')
ANTI JOIN (FROM progress WHERE through >= getvariable('through')) USING (program, subscriber)
UNION ALL
SELECT 'the run never ended', NULL, NULL WHERE getvariable('through') IS NULL;

CREATE VIEW complained AS FROM complaint;

CREATE VIEW sizes(position, what, size) AS VALUES
  (1, 'acknowledged facts', (SELECT count(*) FROM acked)),
  (2, 'refused facts', (SELECT count(*) FROM fact WHERE NOT acked)),
  (3, 'closes', (SELECT count(*) FROM closing)),
  (4, 'programs', (SELECT count(*) FROM program)),
  (5, 'removals', (SELECT count(*) FROM removal)),
  (6, 'answers', (SELECT count(DISTINCT (program, tuple)) FROM answer)),
  (7, 'resumed connections', (SELECT count(DISTINCT (program, subscriber, connection)) - count(DISTINCT (program, subscriber)) FROM progress)),
  (8, 'seal lookups', (SELECT count(*) FROM lookup)),
  (9, 'facts expired', (SELECT count(*) FROM acked ANTI JOIN audited USING (stream, tuple)));

CREATE VIEW stalls AS
SELECT printf('%.1f s from %.0f s', (time - before) / 1e6, before / 1e6)
FROM (
  SELECT time, lag(time) OVER (ORDER BY time) AS before
  FROM (SELECT min(time) AS time FROM progress WHERE program = 'missing' AND subscriber = 'first' GROUP BY through))
WHERE before IS NOT NULL ORDER BY time - before DESC LIMIT 5;
