#!/usr/bin/env bash
# Functions that install missing tools from Debian's packages. Both write only to standard error.

# Installs the packages of missing tools. Each argument is TOOL:PACKAGE, or one name for both. TOOL
# is a command or an absolute path, and PACKAGE is in the syntax of a package's dependencies.
install_packages() {
  local missing_packages=() entry tool
  for entry; do
    tool=${entry%%:*}
    [[ $tool == /* && -e $tool ]] || PATH=$PATH:/usr/sbin command -v "$tool" >/dev/null || missing_packages+=("${entry#*:}")
  done
  ((${#missing_packages[@]} == 0)) || run_apt "${missing_packages[@]}"
}

# Like install_packages, but adds Maven and a JDK of version 17 or later.
# shellcheck disable=SC2120 # The arguments are optional.
install_build_tools() {
  local entries=(mvn:maven "$@")
  # The build records a checkout's commit.
  [[ ! -e $(dirname "${BASH_SOURCE[0]}")/../.git ]] || entries+=(git)
  # An installed JDK would not override JAVA_HOME. An empty TOOL is always missing.
  has_jdk || [[ -n ${JAVA_HOME:-} ]] || entries=(':openjdk-17-jdk-headless | default-jdk-headless (>= 2:1.17)' "${entries[@]}")
  install_packages "${entries[@]}"
  has_jdk || exit_with_error "${JAVA_HOME:+$JAVA_HOME/bin/}java is not from a JDK of version 17 or later; set JAVA_HOME to one"
}

# Tests the java that Maven and the launcher use. A JRE has no javac beside it.
has_jdk() {
  local java
  java=$(command -v "${JAVA_HOME:+$JAVA_HOME/bin/}java") &&
    [[ $("$(dirname "$(readlink -f "$java")")/javac" -version 2>&1) =~ javac\ ([0-9]+) ]] && ((BASH_REMATCH[1] >= 17))
}

run_apt() {
  local sudo=() package_names=${*%% *} quoted_packages
  printf -v quoted_packages " '%s'" "$@"
  command -v apt-get >/dev/null ||
    exit_with_error "missing tools, and no apt-get to install them; install the equivalent of Debian's $package_names"
  ((EUID == 0)) || sudo=(sudo)
  echo "${0##*/}: installing $package_names with ${sudo[*]:+sudo }apt-get..." >&2
  # An unreachable source fails the update, but may not be needed. A new machine may still be updating itself.
  "${sudo[@]}" env DEBIAN_FRONTEND=noninteractive sh -c \
    'apt-get update -qq; apt-get satisfy -qq --no-install-recommends --no-remove -o DPkg::Lock::Timeout=300 "$@"' sh "$@" </dev/null >/dev/null ||
    exit_with_error "could not install $package_names; run as root: apt-get update && apt-get satisfy$quoted_packages"
}

exit_with_error() {
  echo "${0##*/}: $1" >&2
  exit 2
}
