SELECT name, t - t % 3600000 AS w, count(DISTINCT (parcel, depot, t, status)) AS n, w + 3599999 AS need
FROM scan JOIN region USING (depot)
GROUP BY name, w
