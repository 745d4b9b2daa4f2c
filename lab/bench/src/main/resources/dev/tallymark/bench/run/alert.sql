-- The references of a run never change, and its zones are whole hours from UTC.
WITH
  grace AS (
    SELECT depot, hours(name[1:3]::INTEGER) AS shift, day[-10:]::DATE - DATE '1970-01-01' AS day,
           hours(24 * least(6, days)) AS length
    FROM zone JOIN calendar ON depot = split_part(day, ' ', 1)),
  shifts AS (SELECT DISTINCT depot, shift FROM grace),
  valid AS (
    SELECT parcel, depot, t, status,
           coalesce(min(t) OVER (PARTITION BY parcel ORDER BY t RANGE BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING),
                    1::BIGINT << 62) AS next
    FROM scan s
    WHERE NOT EXISTS (FROM voided v WHERE v.parcel = s.parcel AND v.scanned = s.t AND v.t BETWEEN s.t AND s.t + hours(4))),
  overdue AS (
    SELECT parcel, s.depot, t, t + length AS x, next
    FROM valid s JOIN shifts z USING (depot) JOIN grace g ON g.depot = s.depot AND g.day = floor((t + z.shift) / hours(24))
    WHERE status <> 'delivered' AND next > t + length),
  bagged AS (
    SELECT parcel, x, next, container, p.t AS since
    FROM overdue o JOIN packed p ON p.item = o.parcel AND p.t BETWEEN o.t AND x),
  inside AS (
    FROM bagged
    UNION
    SELECT parcel, x, next, p.container, p.t
    FROM bagged b JOIN packed p ON p.item = b.container AND p.t BETWEEN since AND x + hours(72)),
  sighted AS (
    SELECT DISTINCT parcel, x, next, m.depot, m.t
    FROM inside JOIN moved m USING (container) WHERE m.t > since AND m.t <= x + hours(72)),
  resting AS (
    SELECT parcel, x, next, s.depot, t, greatest(x, t + length) AS due
    FROM sighted s JOIN shifts z USING (depot) JOIN grace g ON g.depot = s.depot AND g.day = floor((t + z.shift) / hours(24))),
  lost AS (
    SELECT parcel, depot, t, x AS due FROM overdue o
    WHERE NOT EXISTS (FROM sighted s WHERE s.parcel = o.parcel AND s.x = o.x AND s.t <= o.x)
    UNION
    SELECT parcel, depot, t, due FROM resting r
    WHERE next > due
      AND NOT EXISTS (FROM sighted s WHERE s.parcel = r.parcel AND s.x = r.x AND s.t > r.t AND s.t <= r.due))
SELECT DISTINCT l.parcel, l.depot, l.t, due, coalesce(b.customer, ''), coalesce(level, 'unknown'), due + hours(10) AS need
FROM lost l
  LEFT JOIN booked b ON b.parcel = l.parcel AND b.t > due - hours(14 * 24) AND b.t <= due
  LEFT JOIN account a ON a.customer = b.customer
WHERE l.parcel NOT IN (FROM cancelled)
