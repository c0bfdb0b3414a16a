// Package drivers tests unmodified PostgreSQL clients against clusters of real processes.
//
// The external clients come from Debian's postgresql, python3-psycopg, python3-psycopg2,
// python3-asyncpg, libpostgresql-jdbc-java and default-jdk-headless, and from
// "npm ci --prefix test/drivers/testdata". A missing client is skipped, unless the environment has CI=true.
package drivers
