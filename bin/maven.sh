# Sourced by the other scripts.

# Prints the path of the real Maven. With bin/ on the PATH, the first `mvn` there is our own wrapper,
# or that of another checkout, which is known by the jdk.sh beside it.
find_maven() {
  local candidate
  while IFS= read -r candidate; do
    if [ ! -e "$(dirname "$(readlink -f "$candidate")")/jdk.sh" ]; then
      echo "$candidate"
      return
    fi
  done < <(type -aP mvn)
  return 1
}
