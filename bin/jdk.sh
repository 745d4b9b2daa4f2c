# Sourced by the other scripts: sets JAVA_HOME to a JDK 25, whatever the default Java is.

is_jdk_25() {
  [ -x "$1/bin/javac" ] && grep -qs '^JAVA_VERSION="25[."]' "$1/release"
}

find_jdk_25() {
  local on_path home
  on_path=$(command -v javac) && on_path=$(dirname "$(dirname "$(readlink -f "$on_path")")")
  for home in "${JAVA_HOME:-}" "$on_path" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/jdk* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home \
    /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home; do
    if is_jdk_25 "$home"; then
      echo "$home"
      return
    fi
  done
  return 1
}

if ! JAVA_HOME=$(find_jdk_25); then
  cat >&2 <<'TEXT'
Tallymark needs a JDK 25, and found none. Install one, or point JAVA_HOME at yours:
  Debian 13, Ubuntu:  sudo apt-get install openjdk-25-jdk-headless
  macOS:              brew install --cask temurin@25
  anywhere:           sdk install java 25-tem
TEXT
  exit 1
fi
export JAVA_HOME
