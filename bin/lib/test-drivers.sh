# Installs the Python and Node.js drivers for ExternalClientTest, which skips a missing one.
install_test_drivers() {
  local directory=$KILOSHARD_HOME/tests/drivers
  /usr/bin/python3 -c 'import psycopg, asyncpg' 2>/dev/null ||
    install_apt_packages python3-psycopg python3-asyncpg ||
    echo "warning: psycopg or asyncpg is missing, so their tests are skipped" >&2
  [[ -d $directory/node_modules/pg ]] ||
    npm install --prefix "$directory" --silent --no-package-lock --no-audit --ignore-scripts ||
    echo "warning: node-postgres is missing, so its tests are skipped" >&2
}
