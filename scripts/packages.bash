#!/usr/bin/env bash

# Installs the Debian packages of missing tools. Each argument is TOOL:PACKAGE, or one name for
# both. TOOL is a command or an absolute path.
install_packages() {
  local missing=() entry tool sudo=
  for entry; do
    tool=${entry%:*}
    [[ $tool == /* && -e $tool ]] || PATH=$PATH:/usr/sbin command -v "$tool" >/dev/null || missing+=("${entry#*:}")
  done
  ((${#missing[@]})) || return 0
  command -v apt-get >/dev/null || { echo "$0: install ${missing[*]}" >&2; exit 2; }
  ((EUID == 0)) || sudo=sudo
  $sudo apt-get update -qq
  $sudo env DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-install-recommends "${missing[@]}"
}
