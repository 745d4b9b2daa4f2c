SELECT DISTINCT parcel, depot, t, t + 86400000 AS need
FROM scan s
WHERE status <> 'delivered'
  AND NOT EXISTS (FROM scan u WHERE u.parcel = s.parcel AND u.t > s.t AND u.t <= s.t + 86400000)
