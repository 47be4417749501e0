# Finds or installs the programs that Kiloshard needs. The caller sets KILOSHARD_HOME.
# shellcheck shell=bash

readonly MIN_JAVA_VERSION=25
readonly MIN_POSTGRES_VERSION=15
readonly TOOLCHAIN_DIRECTORY=$KILOSHARD_HOME/.toolchain

exit_with_error() {
  echo "error: $*" >&2
  exit 1
}

# Installs Debian packages, if this user is root or may use sudo without a password.
install_apt_packages() {
  local prefix=(env DEBIAN_FRONTEND=noninteractive)
  command -v apt-get >/dev/null || return 1
  if ((EUID != 0)); then
    sudo -n true 2>/dev/null || return 1
    prefix=(sudo -n "${prefix[@]}")
  fi
  echo "Installing $* with apt-get" >&2
  "${prefix[@]}" apt-get -qq update >&2 || true
  "${prefix[@]}" apt-get -qq -o DPkg::Lock::Timeout=120 install --no-install-recommends "$@" >&2
}

# Installs the conda-forge package $2 into the toolchain subdirectory $1.
install_conda_package() {
  local client
  client=$(command -v micromamba || command -v mamba || command -v conda) || return 1
  echo "Installing $2 from conda-forge into $TOOLCHAIN_DIRECTORY/$1" >&2
  "$client" create --quiet --yes --prefix "$TOOLCHAIN_DIRECTORY/$1" \
    --override-channels --channel conda-forge "$2" >&2
}

# Exports JAVA_HOME for a recent enough installation that has the program $1 (java or javac).
find_java() {
  local home path_program
  path_program=$(readlink -f "$(command -v "$1")" || true)
  for home in "${JAVA_HOME:-}" "${path_program%/bin/*}" /usr/lib/jvm/* \
    "$TOOLCHAIN_DIRECTORY/jdk/lib/jvm"; do
    if [[ -x $home/bin/$1 && -r $home/release && $(<"$home/release") =~ JAVA_VERSION=\"([0-9]+) ]] &&
      ((BASH_REMATCH[1] >= MIN_JAVA_VERSION)); then
      export JAVA_HOME=$home
      return 0
    fi
  done
  return 1
}

require_java() {
  find_java "$1" && return
  install_apt_packages "openjdk-$MIN_JAVA_VERSION-jdk-headless" ||
    install_conda_package jdk "openjdk=$MIN_JAVA_VERSION" || true
  find_java "$1" || exit_with_error "JDK $MIN_JAVA_VERSION was not found; install it and set JAVA_HOME"
}

require_maven() {
  PATH=$PATH:$TOOLCHAIN_DIRECTORY/maven/bin
  command -v mvn >/dev/null || install_apt_packages maven || install_conda_package maven maven ||
    exit_with_error "Maven was not found; install it and add mvn to PATH"
}

# The class PostgresInstallation selects among the installations that this function accepts.
has_postgres() {
  local program
  [[ -n ${KILOSHARD_POSTGRES_BIN:-} ]] && return 0
  for program in /usr/lib/postgresql/*/bin/initdb /usr/pgsql-*/bin/initdb; do
    [[ $program =~ ([0-9]+)/bin/initdb$ ]] && ((BASH_REMATCH[1] >= MIN_POSTGRES_VERSION)) && return 0
  done
  command -v initdb >/dev/null
}

require_postgres() {
  has_postgres || install_apt_packages postgresql || true
  has_postgres || install_conda_package postgresql postgresql ||
    exit_with_error "PostgreSQL $MIN_POSTGRES_VERSION or newer was not found;" \
      "install it, or set KILOSHARD_POSTGRES_BIN to its bin directory"
}

PATH=$PATH:$TOOLCHAIN_DIRECTORY/postgresql/bin
