SELECT route, t - t % 3600000 AS w, count(DISTINCT parcel), w + 3599999 AS need
FROM scan SEMI JOIN route_stop USING (route, depot)
WHERE t > due
GROUP BY route, w
