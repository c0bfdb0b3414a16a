// Package drivers tests unmodified PostgreSQL clients against clusters of real processes.
//
// The external clients come from Debian's postgresql, python3-psycopg, python3-psycopg2,
// python3-psycopg-pool, python3-asyncpg, libpostgresql-jdbc-java, libhikaricp-java, default-jdk-headless and haproxy,
// and from "npm ci" in test/drivers/testdata and test/orms/testdata/javascript.
// A missing client is skipped, unless the environment has CI=true.
package drivers
