# Sets jar_directory and CLASSPATH, after building a source checkout if necessary. The caller has
# sourced toolchain.sh.
# shellcheck shell=bash

if [[ -f $KILOSHARD_HOME/pom.xml ]]; then
  source "$KILOSHARD_HOME/bin/lib/build.sh"
  require_java javac
  jar_directory=$BUILDS_DIRECTORY/$(hash_sources)
  [[ -d $jar_directory ]] || build_jars "$jar_directory"
else
  require_java java
  jar_directory=$KILOSHARD_HOME/lib
fi

# An AOT cache needs the same order on every host, which the JVM's own wildcard does not have.
CLASSPATH=$(
  LC_ALL=C
  printf '%s:' "$jar_directory"/*.jar
)
export CLASSPATH=${CLASSPATH%:}
