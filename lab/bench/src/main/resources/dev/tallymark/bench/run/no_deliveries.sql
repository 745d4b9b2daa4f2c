SELECT name, w, w + 3599999 AS need
FROM (
  SELECT name, w FROM region, range(0, getvariable('through') + 1, 3600000) hours(w)
  EXCEPT
  SELECT name, t - t % 3600000 FROM scan JOIN region USING (depot) WHERE status = 'delivered')
