SELECT route, w, sent
FROM (SELECT route, t - t % 3600000 AS w, min(sent) AS sent FROM scan WHERE t > due GROUP BY route, w, parcel)
QUALIFY row_number() OVER (PARTITION BY route, w ORDER BY sent) = 20
