-- A depot's first late scan is a page, and so is the first one more than an hour after a page.
WITH RECURSIVE
  late AS (SELECT DISTINCT depot, t FROM scan WHERE t > due),
  hop AS MATERIALIZED (
    SELECT a.depot, a.t, b.t AS following
    FROM (SELECT depot, t, t + 3600000 AS quiet FROM late) a ASOF JOIN late b ON a.depot = b.depot AND a.quiet < b.t),
  page(depot, t) AS (
    SELECT depot, min(t) FROM late GROUP BY depot
    UNION ALL
    SELECT depot, following FROM page JOIN hop USING (depot, t))
SELECT depot, t, t - 1 AS need FROM page
