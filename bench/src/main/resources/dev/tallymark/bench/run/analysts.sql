-- What the queries of the analysts' shapes may use, beside the ledger's tables.
CREATE MACRO bucket(t, width) AS t - t % width;
CREATE MACRO hours(n) AS n * 3600000::BIGINT;
-- The n-th smallest value of a group.
CREATE MACRO nth(x, n) AS list_sort(list(x))[n];
-- Sorted, so that a query about one depot skips the others.
CREATE TABLE followed AS
  SELECT *, coalesce(min(t) OVER (PARTITION BY parcel ORDER BY t RANGE BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING),
                     1::BIGINT << 62) AS next_scan
  FROM scan ORDER BY depot;
