package secure_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/jackc/pgx/v5"

	"quorate/api"
	"quorate/client"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

// account is a user who connects to one node.
type account struct {
	commandRunner
	ctx            context.Context
	name, password string
	node           *localcluster.Node
}

// addAccount creates a user who is named after role.
func (r commandRunner) addAccount(role api.Role, node *localcluster.Node) account {
	r.expectSuccess("", "user", "add", string(role), "--role", string(role), "--new-password-file", r.cluster.PasswordPath())
	added := account{r, clustertest.NewContext(r.t), string(role), r.cluster.Password(), node}
	require.WaitUntil(r.t, clustertest.Timeout, "the node knows the user", func() bool {
		_, err := added.sendRequest(http.MethodGet, "/status", "")
		return err == nil
	})
	return added
}

// sendRequest returns the body of a response with status 200.
func (a account) sendRequest(method, path, body string) (string, error) {
	return a.sendThrough(&http.Transport{TLSClientConfig: a.cluster.TLSConfig(), DisableKeepAlives: true}, method, path, body)
}

func (a account) sendThrough(transport *http.Transport, method, path, body string) (string, error) {
	request, err := http.NewRequestWithContext(a.ctx, method, a.node.URL()+path, strings.NewReader(body))
	if err != nil {
		return "", err
	}
	request.SetBasicAuth(a.name, a.password)
	response, err := transport.RoundTrip(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("status %d: %s", response.StatusCode, content)
	}
	return string(content), err
}

// connectProtocols returns a function for each protocol that runs SQL in one session.
func (a account) connectProtocols() map[string]func(sql string) error {
	return map[string]func(string) error{"http": a.connectHTTP(), "postgres": a.connectPostgres(), "libsql": a.connectHrana()}
}

func (a account) connectHTTP() func(string) error {
	options := a.cluster.GetClientOptions()
	options.Password = a.password
	options.URLs, options.User, options.DisableLeaderTracking, options.RetryTimeout = []string{a.node.URL()}, a.name, true, clustertest.Timeout
	connection, err := client.New(options)
	require.NoError(a.t, err)
	a.t.Cleanup(connection.Close)
	return func(sql string) error {
		_, err := connection.Run(a.ctx, client.Request{Statements: []client.Statement{{SQL: sql}}})
		return err
	}
}

func (a account) connectPostgres() func(string) error {
	config, err := pgx.ParseConfig(a.node.PostgresURL())
	require.NoError(a.t, err)
	config.User, config.Password = a.name, a.password
	connection, err := pgx.ConnectConfig(a.ctx, config)
	if err != nil {
		return func(string) error { return err }
	}
	a.t.Cleanup(func() { connection.Close(a.ctx) })
	return func(sql string) error {
		_, err := connection.Exec(a.ctx, sql)
		return err
	}
}

// connectHrana sends each request to the next node, which relays those of an open transaction.
func (a account) connectHrana() func(string) error {
	baton, requestCount := json.RawMessage("null"), 0
	return func(sql string) error {
		requestCount++
		a.node = a.cluster.Nodes()[requestCount%len(a.cluster.Nodes())]
		body, err := a.sendRequest(http.MethodPost, "/v3/pipeline", fmt.Sprintf(`{"baton":%s,"requests":[{"type":"sequence","sql":%q}]}`, baton, sql))
		if err != nil {
			return err
		}
		err = json.Unmarshal([]byte(body), &struct{ Baton *json.RawMessage }{&baton})
		if strings.Contains(body, `"error"`) {
			return errors.New(body)
		}
		return err
	}
}
