# shellcheck shell=sh disable=SC2034,SC2154
# Sourced by the portable archive's command: sets jdk and libraries, or exits saying how to get a JDK.
# A later Java would be another runtime, and share no job with the grid.
is_jdk25() {
  [ -x "$1/bin/javac" ] && [ -r "$1/release" ] || return 1
  feature='' system='' processor=''
  while read -r line || [ -n "$line" ]; do
    case $line in
      'JAVA_VERSION="25'[.\"]*) feature=25 ;;
      'OS_NAME="Linux"') system=linux ;;
      'OS_NAME="Darwin"') system=darwin ;;
      'OS_ARCH="x86_64"' | 'OS_ARCH="amd64"') processor=x86_64 ;;
      'OS_ARCH="aarch64"') processor=aarch64 ;;
    esac
  done <"$1/release"
  [ -n "$feature" ]
}

on_path=$(command -v javac) && on_path=$(readlink -f "$on_path")
for jdk in "${JAVA_HOME:-}" "${on_path%/bin/javac}" /usr/lib/jvm/* /usr/lib64/jvm/* /opt/java/* \
  /Library/Java/JavaVirtualMachines/*/Contents/Home "${HOME:-}"/Library/Java/JavaVirtualMachines/*/Contents/Home \
  /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home \
  "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
  if is_jdk25 "$jdk"; then
    libraries=$home/lib/$system-$processor
    return
  fi
done
echo "This archive needs JDK 25. Install it from https://adoptium.net/temurin/releases/?version=25, or set JAVA_HOME to it." >&2
exit 2
