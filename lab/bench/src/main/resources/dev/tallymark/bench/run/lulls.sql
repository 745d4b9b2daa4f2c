SELECT depot, t, t - 1 AS need
FROM (SELECT DISTINCT depot, t FROM scan WHERE status = 'delivered')
QUALIFY coalesce(t - lag(t) OVER (PARTITION BY depot ORDER BY t) > 1000, true)
