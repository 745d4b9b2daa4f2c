-- Keyed, so that only the earliest moment for each pair is pursued around a cycle.
WITH RECURSIVE
  leg AS MATERIALIZED (SELECT parcel, depot, onward, min(sent) AS sent FROM dispatch GROUP BY ALL),
  path(parcel, a, b, sent) USING KEY (parcel, a, b) AS (
    FROM leg
    UNION
    SELECT p.parcel, p.a, l.onward, min(greatest(p.sent, l.sent))
    FROM path p
    JOIN leg l ON l.parcel = p.parcel AND l.depot = p.b
    LEFT JOIN recurring.path known ON known.parcel = p.parcel AND known.a = p.a AND known.b = l.onward
    WHERE known.sent IS NULL OR greatest(p.sent, l.sent) < known.sent
    GROUP BY p.parcel, p.a, l.onward)
FROM path
