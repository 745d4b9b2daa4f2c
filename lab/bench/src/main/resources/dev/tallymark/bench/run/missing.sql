-- By the next scan, not by a self-join, which is quadratic in one parcel's scans.
SELECT DISTINCT parcel, depot, t, t + 86400000 AS need
FROM scan
QUALIFY status <> 'delivered'
  AND 0 = count(*) OVER (PARTITION BY parcel ORDER BY t RANGE BETWEEN 1 FOLLOWING AND 86400000 FOLLOWING)
