# Sourced by the launchers of a checkout and of a release: becomes $java, running $jar on the arguments.

# The JVM decodes its arguments by the locale. Where there is none, as under cron, they are UTF-8.
case $(locale charmap 2>/dev/null || true) in
  '' | ANSI_X3.4-1968 | US-ASCII | ASCII) export LC_ALL=C.UTF-8 ;;
esac

case ${1:-} in
  # What eval keeps, it keeps for long: a small nursery saves copying it and touching fresh memory.
  eval) tuning="-XX:+UseSerialGC -Xmn32m" ;;
  # Its rows are short-lived, and touching a large nursery for the first time costs more than parsing.
  ingest | reference) tuning="-XX:+UseSerialGC -Xmn128m" ;;
  # These end before the optimizing compiler would pay.
  deploy | programs | waiting | seal | verify | status | depot | token | schema)
    tuning="-XX:+UseSerialGC -XX:TieredStopAtLevel=1" ;;
  # An editor reads standard output, so the JVM's warnings go elsewhere.
  lsp) tuning="-XX:+UseSerialGC -Xms32m -Xlog:disable -Xlog:all=warning:stderr" ;;
  # The benchmark's own pauses would count as the fleet's.
  bench) tuning="-XX:+UseZGC -Xmx16g -XX:SoftMaxHeapSize=2g" ;;
  # Many threads make short-lived garbage, and one collector's thread would hold them all up.
  simulate) tuning="-XX:+UseParallelGC" ;;
  *) tuning=-XX:+UseSerialGC ;;
esac

# shellcheck disable=SC2086 # the options are a list of words
exec "$java" -XX:+UseCompactObjectHeaders -XX:MaxRAMPercentage=75 \
  --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \
  -Dtallymark.home="$root" $tuning ${TALLYMARK_JAVA_OPTIONS:-} -jar "$jar" "$@"
