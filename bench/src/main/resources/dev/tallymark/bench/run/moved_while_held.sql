SELECT DISTINCT s.parcel, s.depot, s.t, s.t - 1 AS need
FROM scan s JOIN customs h ON h.parcel = s.parcel
WHERE s.status = 'depart' AND h.action = 'hold' AND h.t < s.t
  AND NOT EXISTS (FROM customs r WHERE r.parcel = s.parcel AND r.action = 'release' AND h.t < r.t AND r.t < s.t)
