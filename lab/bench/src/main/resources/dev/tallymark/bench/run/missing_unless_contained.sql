WITH RECURSIVE
  unseen AS (
    SELECT DISTINCT parcel, t FROM scan
    QUALIFY status <> 'delivered'
      AND 0 = count(*) OVER (PARTITION BY parcel ORDER BY t RANGE BETWEEN 1 FOLLOWING AND 86400000 FOLLOWING)),
  inside(item, container, first, linked) AS (
    SELECT item, container, t, t FROM packed WHERE item IN (SELECT parcel FROM unseen)
    UNION
    SELECT i.item, p.container, i.first, p.t FROM inside i JOIN packed p ON p.item = i.container
    WHERE i.linked <= p.t AND p.t <= i.first + 21600000)
SELECT parcel, t, t + 86400000 AS need
FROM (
  FROM unseen
  EXCEPT
  SELECT m.parcel, m.t FROM unseen m JOIN inside i ON i.item = m.parcel JOIN scan c ON c.parcel = i.container
  WHERE m.t <= i.first AND i.linked < c.t AND c.t <= m.t + 86400000)
