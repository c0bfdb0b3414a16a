// Package sqldriver is Quorate's driver for database/sql. It registers itself as "quorate".
//
// A statement outside a transaction fails over between nodes and runs at most once. A transaction is a
// client.Transaction: if it fails with client.ClassConflict, it was rolled back and can be run again.
package sqldriver

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"net/url"
	"os"
	"strconv"
	"strings"
	"time"

	"quorate/client"
)

func init() { sql.Register("quorate", quorateDriver{}) }

// OpenDB returns a database that sends its statements through cluster. Closing it calls cluster.Close.
func OpenDB(cluster *client.Client) *sql.DB { return sql.OpenDB(connector{cluster}) }

type quorateDriver struct{}

// OpenConnector implements driver.DriverContext.
func (quorateDriver) OpenConnector(dataSourceName string) (driver.Connector, error) {
	options, err := parseDataSourceName(dataSourceName)
	if err != nil {
		return nil, err
	}
	cluster, err := client.New(options)
	return connector{cluster}, err
}

// Open implements driver.Driver.
func (d quorateDriver) Open(dataSourceName string) (driver.Conn, error) {
	opened, err := d.OpenConnector(dataSourceName)
	if err != nil {
		return nil, err
	}
	return opened.Connect(context.Background())
}

// connector implements driver.Connector. All its connections share one client, and so its sockets.
type connector struct {
	cluster *client.Client
}

func (c connector) Connect(context.Context) (driver.Conn, error) {
	return &connection{cluster: c.cluster}, nil
}

func (connector) Driver() driver.Driver { return quorateDriver{} }

func (c connector) Close() error {
	c.cluster.Close()
	return nil
}

// parseDataSourceName takes node URLs separated by commas. Any of them can have the credentials and parameters.
func parseDataSourceName(dataSourceName string) (options client.Options, err error) {
	for index, address := range strings.Split(dataSourceName, ",") {
		parsed, err := url.Parse(strings.TrimSpace(address))
		if err != nil || parsed.Host == "" { // The message of err would reveal a password.
			return options, fmt.Errorf("element %d of the data source name is not a URL such as http://HOST:PORT", index+1)
		}
		if parsed.User != nil {
			options.User = parsed.User.Username()
			options.Password, _ = parsed.User.Password()
		}
		for name, values := range parsed.Query() {
			if err := setParameter(&options, name, values[len(values)-1]); err != nil {
				return options, fmt.Errorf("parameter %s of the data source name: %w", name, err)
			}
		}
		parsed.User, parsed.RawQuery = nil, ""
		options.URLs = append(options.URLs, parsed.String())
	}
	return options, nil
}

func setParameter(options *client.Options, name, value string) (err error) {
	switch name {
	case "ca_file":
		options.TLSConfig, err = loadAuthority(value)
	case "cluster_name":
		options.ClusterName = value
	case "retry_timeout":
		options.RetryTimeout, err = time.ParseDuration(value)
	case "disable_leader_tracking":
		options.DisableLeaderTracking, err = strconv.ParseBool(value)
	case "disable_read_spreading":
		options.DisableReadSpreading, err = strconv.ParseBool(value)
	default:
		err = errors.New("expected ca_file, cluster_name, retry_timeout, disable_leader_tracking or disable_read_spreading")
	}
	return err
}

func loadAuthority(path string) (*tls.Config, error) {
	certificates, err := os.ReadFile(path)
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	if err == nil && !config.RootCAs.AppendCertsFromPEM(certificates) {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return config, err
}
