# Builds a source checkout. Each build is copied to its own directory, which is never modified, so
# a rebuild does not affect running clusters.
# shellcheck shell=bash

readonly BUILDS_DIRECTORY=$TOOLCHAIN_DIRECTORY/builds

hash_sources() (
  cd "$KILOSHARD_HOME" || exit
  find bin/lib/jvm pom.xml ./*/pom.xml ./*/src/main -type f -print0 | LC_ALL=C sort -z | xargs -0 sha1sum |
    sha1sum | cut -c1-16
)

# Deletes the builds older than 10 minutes that are on no running process's class path.
delete_unused_builds() {
  local directory
  find "$BUILDS_DIRECTORY" -mindepth 1 -maxdepth 1 -type d -mmin +10 | while read -r directory; do
    if [[ -z $(find /proc/[0-9]*/fd -lname "$directory/*" -print -quit 2>/dev/null) ]]; then
      rm -rf "$directory"
    fi
  done
}

# Builds the jars into the directory $1, unless a concurrent command does so first.
build_jars() (
  mkdir -p "$BUILDS_DIRECTORY"
  exec 9>"$BUILDS_DIRECTORY/lock"
  flock 9
  [[ -d $1 ]] && exit
  require_maven
  echo "Building Kiloshard" >&2
  cd "$KILOSHARD_HOME" || exit
  rm -rf cli/target/lib
  mvn --batch-mode --quiet --threads 1C --projects cli --also-make \
    -Dmaven.test.skip -Dassembly.skipAssembly package >&2 ||
    exit_with_error "the build failed"
  cp cli/target/kiloshard-cli-*.jar cli/target/lib
  mv cli/target/lib "$1"
  delete_unused_builds
)
