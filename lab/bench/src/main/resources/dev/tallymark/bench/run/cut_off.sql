WITH RECURSIVE
  leg AS MATERIALIZED (SELECT DISTINCT t - t % 86400000 AS w, depot, onward FROM dispatch),
  path(w, b) AS (
    SELECT w, onward FROM leg WHERE depot = 'd000'
    UNION
    SELECT p.w, l.onward FROM path p JOIN leg l ON l.w = p.w AND l.depot = p.b)
SELECT w, depot, w + 86399999 AS need
FROM (
  SELECT w, depot FROM region, range(0, getvariable('through') + 1, 86400000) days(w) WHERE depot <> 'd000'
  EXCEPT
  FROM path)
