# Sourced by bin/test. Installs the programs that the tests tagged "tools" need.
# PostgreSQL and MinIO are in $WHARF_TOOLS/bin, and the Python and Node.js clients in its subdirectories. The default is .tools.
# The console's test needs `chromium` on PATH, or a browser's path in $CHROMIUM.
if ! command -v "${CHROMIUM:-chromium}" >/dev/null; then
  echo "bin/test needs a browser to test the web console, and cannot find ${CHROMIUM:-chromium}. Install Chromium" \
    "(on Debian: apt-get install chromium), or set CHROMIUM to the path of Chromium or Chrome." >&2
  exit 1
fi

if ! PATH=$PATH:/usr/sbin command -v pgbouncer >/dev/null; then
  echo "bin/test needs PgBouncer. Install it (on Debian: apt-get install pgbouncer)." >&2
  exit 1
fi

if ! PATH=$PATH:/usr/sbin command -v slapd >/dev/null; then
  echo "bin/test needs the OpenLDAP server. Install it (on Debian: apt-get install slapd)." >&2
  exit 1
fi

if [[ -z ${WHARF_TOOLS:-} ]]; then
  export WHARF_TOOLS=$PWD/.tools
  # PostgreSQL refuses to run as root, so it runs as nobody, who cannot enter a home directory of mode 0700.
  if ((EUID == 0)) && ! runuser --user=nobody -- test -x "$(pwd -P)"; then
    WHARF_TOOLS=/var/cache/wharf-test-tools
  fi
  if [[ ! -x $WHARF_TOOLS/bin/postgres || ! -x $WHARF_TOOLS/bin/minio ]]; then
    if ! command -v micromamba >/dev/null; then
      echo "bin/test needs micromamba to install PostgreSQL and MinIO. Install it, or set WHARF_TOOLS" \
        "to a directory whose bin/ has PostgreSQL 17 or later and minio." >&2
      exit 1
    fi
    echo "Installing PostgreSQL and MinIO in $WHARF_TOOLS..."
    micromamba create --yes --quiet --prefix "$WHARF_TOOLS" --channel conda-forge 'postgresql>=17' minio-server
  fi
fi
# install_environment NAME PROGRAM PACKAGE...: installs the packages in $WHARF_TOOLS/NAME, unless PROGRAM is there.
install_environment() {
  if [[ ! -x $WHARF_TOOLS/$1/bin/$2 ]]; then
    echo "Installing ${*:3} in $WHARF_TOOLS/$1..."
    micromamba create --yes --quiet --prefix "$WHARF_TOOLS/$1" --channel conda-forge "${@:3}"
  fi
}
# dbt-core and Superset each need their own version of Python.
install_environment analytics dbt python=3.10 'dbt-core=1.11' adbc-driver-postgresql importlib_resources asyncpg \
  ibis-framework-core pandas pyarrow pyarrow-hotfix rich psycopg psycopg2 psqlodbc pyodbc
install_environment superset superset 'superset=4.1' psycopg2 'flask-limiter<3.13' 'marshmallow<4' 'setuptools<81'
install_environment pyiceberg pyiceberg python=3.13 'pyiceberg=0.11' pyarrow
if [[ ! -d $WHARF_TOOLS/clients/lib/node_modules/pg ]]; then
  echo "Installing psycopg, SQLAlchemy, pandas and node-postgres in $WHARF_TOOLS/clients..."
  micromamba create --yes --quiet --prefix "$WHARF_TOOLS/clients" --channel conda-forge \
    python=3.12 'psycopg>=3.2' 'sqlalchemy>=2' pandas nodejs
  PATH=$WHARF_TOOLS/clients/bin:$PATH npm install --global --silent --prefix "$WHARF_TOOLS/clients" pg@8
fi
if [[ ! -d $WHARF_TOOLS/clients/lib/node_modules/playwright-core ]]; then
  echo "Installing playwright-core in $WHARF_TOOLS/clients..."
  PATH=$WHARF_TOOLS/clients/bin:$PATH npm install --global --silent --prefix "$WHARF_TOOLS/clients" playwright-core@1
fi
if [[ ! -d $WHARF_TOOLS/parquet-samples ]]; then
  echo "Writing sample files with pyarrow, Polars and fastparquet to $WHARF_TOOLS/parquet-samples..."
  writers=$WHARF_TOOLS/parquet-writers
  micromamba create --yes --quiet --prefix "$writers" --channel conda-forge python=3.12 pyarrow pandas polars fastparquet
  "$writers/bin/python" wharf-storage/src/test/resources/write_parquet_samples.py "$writers/samples"
  mv "$writers/samples" "$WHARF_TOOLS/parquet-samples"
  rm -r "$writers"
fi
