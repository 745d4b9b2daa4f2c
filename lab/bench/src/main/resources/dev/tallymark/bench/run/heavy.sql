WITH RECURSIVE
  link AS MATERIALIZED (
    SELECT DISTINCT (t // 3600000)::INT AS hour, (n % 997)::SMALLINT AS a, (n // 997 % 997)::SMALLINT AS b
    FROM (SELECT t, substr(parcel, 3)::BIGINT AS n FROM dispatch)),
  path(hour, a, b) AS (
    FROM link
    UNION
    SELECT p.hour, p.a, l.b FROM path p JOIN link l ON l.hour = p.hour AND l.a = p.b)
SELECT hour * 3600000::BIGINT AS w, a, b, w + 3599999 AS need
FROM link l
WHERE NOT EXISTS (FROM path p WHERE p.hour = l.hour AND p.a = l.b AND p.b = l.a)
