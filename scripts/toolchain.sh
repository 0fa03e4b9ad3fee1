# shellcheck shell=bash disable=SC2154
# Shared by the scripts that build Tallyway. Expects $root to be the checkout.

QUICK_MAVEN='-XX:TieredStopAtLevel=1 -XX:+UseSerialGC'

fail() {
  echo "tallyway: $1" >&2
  exit 2
}

# Exports JAVA_HOME as a JDK 25.
find_jdk() {
  local candidate on_path
  on_path=$(readlink -f "$(command -v javac)" 2>/dev/null) || true
  for candidate in "${JAVA_HOME-}" "${on_path%/bin/javac}" /usr/lib/jvm/* \
    "${HOME-}"/.tallyway-jdk/lib/jvm "${HOME-}"/.sdkman/candidates/java/* "${CONDA_PREFIX-}/lib/jvm" \
    /Library/Java/JavaVirtualMachines/*/Contents/Home; do
    if [[ -x $candidate/bin/javac && -r $candidate/release && $(<"$candidate/release") == *'JAVA_VERSION="25'* ]]; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  fail "no JDK 25 found. Set JAVA_HOME to one, or run: micromamba create -y -p ~/.tallyway-jdk -c conda-forge openjdk=25"
}

need_maven() {
  command -v mvn >/dev/null || fail "Maven is not installed. On Debian or Ubuntu, run: sudo apt-get install maven"
}

# Every file that the product is built from, relative to the checkout, each ended by a NUL.
list_sources() {
  (cd "$root" && find pom.xml .mvn packaging scripts/build ./*/pom.xml ./*/src/main -type f -print0 | LC_ALL=C sort -z)
}

# Prints the folder for a build of these sources with this JDK.
build_home() {
  local stamp
  stamp=$({ list_sources | (cd "$root" && xargs -0 sha256sum); cat "$JAVA_HOME/release"; } | sha256sum)
  echo "$root/.build/${stamp:0:16}"
}

# Builds a fresh copy of the sources in the folder $1, so that nothing stale can get in.
build_copy() {
  need_maven
  mkdir -p "$1"
  list_sources | (cd "$root" && tar --null -T - -cf -) | tar -xf - -C "$1"
  (cd "$1" && run_maven -q -T1C -Pdist -Dmaven.test.skip -pl cli -am package >maven.log 2>&1) && return
  cat "$1/maven.log" >&2
  fail "the build failed. Maven's messages are above."
}

run_maven() {
  local options=${MAVEN_OPTS-$QUICK_MAVEN} authorities=/etc/ssl/certs/java/cacerts
  # The JDK that find_jdk suggests brings its own authorities, without those of a company's mirror.
  if [[ ${JAVA_HOME-} == */.tallyway-jdk/* && -r $authorities ]]; then
    options="-Djavax.net.ssl.trustStore=$authorities $options"
  fi
  MAVEN_OPTS=$options mvn -B --no-transfer-progress "$@"
}

# Becomes CI's scheduler, which runs jobs side by side. See .ci/README.md.
run_jobs() {
  # Two Mavens that fetch the same file would otherwise write to one unfinished copy of it.
  export MAVEN_OPTS="${MAVEN_OPTS-$QUICK_MAVEN} -Daether.connector.resumeDownloads=false"
  exec python3 -u "$root/.ci/main.py" "$@"
}

# Compiles the module $1 with its tests, and prints the class path that runs them.
test_classpath() {
  run_maven -q -f "$root" -pl "$1" -am test-compile \
    org.apache.maven.plugins:maven-dependency-plugin:3.8.1:build-classpath \
    -Dmdep.outputFile=target/classpath >&2 || return
  echo "$root/$1/target/test-classes:$root/$1/target/classes:$(<"$root/$1/target/classpath")"
}
