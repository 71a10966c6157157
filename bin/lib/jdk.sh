# Sourced by the scripts in bin/. Exports JAVA_HOME as the first JDK of version 25 or later.
find_jdk() {
  local candidate major_version java_on_path
  java_on_path=$(readlink -f "$(command -v java)") || true
  for candidate in "${JAVA_HOME:-}" /usr/lib/jvm/* /Library/Java/JavaVirtualMachines/*/Contents/Home "${java_on_path%/bin/java}"; do
    [[ -f $candidate/release ]] || continue
    major_version=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$candidate/release")
    if ((major_version >= 25)); then
      echo "$candidate"
      return
    fi
  done
  echo "Wharf needs JDK 25 or later: install it under /usr/lib/jvm, or set JAVA_HOME" >&2
  return 1
}
JAVA_HOME=$(find_jdk) || exit 1
export JAVA_HOME
# The JVM takes the encoding of file names from the locale, which is ASCII in many containers.
export LC_ALL=C.UTF-8
