SELECT DISTINCT parcel, onward, t, t + 43200000 AS need
FROM dispatch d
WHERE NOT EXISTS (
  FROM scan u WHERE u.parcel = d.parcel AND u.depot = d.onward AND u.t > d.t AND u.t <= d.t + 43200000)
