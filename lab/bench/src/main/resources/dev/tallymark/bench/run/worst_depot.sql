SELECT t - t % 3600000 AS w, depot, count(DISTINCT parcel) AS parcels, w + 3599999 + 86400000 AS need
FROM (
  SELECT parcel, depot, t FROM scan
  QUALIFY status <> 'delivered'
    AND 0 = count(*) OVER (PARTITION BY parcel ORDER BY t RANGE BETWEEN 1 FOLLOWING AND 86400000 FOLLOWING))
GROUP BY w, depot
QUALIFY parcels = max(parcels) OVER (PARTITION BY w)
