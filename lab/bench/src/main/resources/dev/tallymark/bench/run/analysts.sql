-- What the queries of the analysts' shapes may use, beside the ledger's tables.
CREATE MACRO bucket(t, width) AS t - t % width;
CREATE MACRO hours(n) AS n * 3600000::BIGINT;
-- The n-th smallest value of a group.
CREATE MACRO nth(x, n) AS list_sort(list(x))[n];
-- Each scan with the time of its parcel's next.
CREATE VIEW with_next AS
  SELECT *, coalesce(min(t) OVER (PARTITION BY parcel ORDER BY t RANGE BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING),
                     1::BIGINT << 62) AS next_scan
  FROM memory.main.scan;
