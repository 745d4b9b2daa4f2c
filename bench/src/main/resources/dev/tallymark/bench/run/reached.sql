WITH RECURSIVE path(parcel, a, b, sent) AS (
  SELECT parcel, depot, onward, sent FROM dispatch
  UNION
  SELECT parcel, p.a, d.onward, greatest(p.sent, d.sent) FROM path p JOIN dispatch d USING (parcel) WHERE d.depot = p.b)
SELECT parcel, a, b, min(sent) AS sent FROM path GROUP BY parcel, a, b
