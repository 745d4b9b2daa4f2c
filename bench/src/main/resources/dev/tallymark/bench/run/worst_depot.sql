SELECT t - t % 3600000 AS w, depot, count(DISTINCT parcel) AS parcels, w + 3599999 + 86400000 AS need
FROM scan s
WHERE status <> 'delivered'
  AND NOT EXISTS (FROM scan u WHERE u.parcel = s.parcel AND u.t > s.t AND u.t <= s.t + 86400000)
GROUP BY w, depot
QUALIFY parcels = max(parcels) OVER (PARTITION BY w)
