-- The last hold before the scan decides: it is in force unless a release lies strictly between.
SELECT DISTINCT parcel, depot, t, t - 1 AS need
FROM (
  SELECT parcel, depot, t, status AS what FROM scan WHERE status = 'depart' AND parcel IN (SELECT parcel FROM customs)
  UNION ALL
  SELECT parcel, depot, t, action FROM customs)
WINDOW earlier AS (PARTITION BY parcel ORDER BY t RANGE BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING)
QUALIFY what = 'depart'
  AND max(t) FILTER (what = 'hold') OVER earlier >= coalesce(max(t) FILTER (what = 'release') OVER earlier, -1)
