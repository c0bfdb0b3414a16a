package generator

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"regexp"
	"strconv"

	"quorate/internal/harness/workload"
)

// httpProtocol speaks the HTTP data API from pre-encoded fragments.
type httpProtocol struct {
	tlsConfig *tls.Config
	variant   workload.Variant
	templates [workload.KindCount]httpTemplate
}

type httpTemplate struct {
	header string
	// The body is fragments[0], parameters[0], fragments[1] and so on, and ends with a fragment.
	fragments  []string
	parameters []workload.Parameter
}

// NewHTTP returns Quorate's HTTP protocol. tlsConfig may be nil and password may be empty.
func NewHTTP(tlsConfig *tls.Config, user, password string, schema workload.Schema) Protocol {
	header := " HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n"
	if password != "" {
		header += "Authorization: Basic " + base64.StdEncoding.EncodeToString([]byte(user+":"+password)) + "\r\n"
	}
	protocol := &httpProtocol{tlsConfig: tlsConfig, variant: workload.Variant{Schema: schema}}
	for kind := range workload.KindCount {
		protocol.templates[kind] = protocol.buildTemplate(kind, header)
	}
	return protocol
}

var placeholderPattern = regexp.MustCompile(`\$\d+`)

func (p *httpProtocol) buildTemplate(kind workload.Kind, header string) httpTemplate {
	template := httpTemplate{header: "POST /db/query" + header}
	if kind.IsWrite() {
		template.header = "POST /db/execute?transaction" + header
	}
	fragment, opening := "", "[["
	for _, statement := range p.variant.GetStatements(kind) {
		fragment += opening + strconv.Quote(placeholderPattern.ReplaceAllString(statement.SQL, "?"))
		opening = "],["
		for _, parameter := range statement.Parameters {
			quote := ""
			if parameter.IsText() {
				quote = `"`
			}
			template.fragments = append(template.fragments, fragment+","+quote)
			template.parameters = append(template.parameters, parameter)
			fragment = quote
		}
	}
	template.fragments = append(template.fragments, fragment+"]]")
	return template
}

func (p *httpProtocol) getVariant() workload.Variant { return p.variant }

func (p *httpProtocol) connect(ctx context.Context, address string) (net.Conn, error) {
	socket, err := dialSocket(ctx, "tcp", address)
	if err != nil || p.tlsConfig == nil {
		return socket, err
	}
	config := p.tlsConfig.Clone()
	config.ServerName, _, _ = net.SplitHostPort(address)
	connection := tls.Client(socket, config)
	if err := connection.HandshakeContext(ctx); err != nil {
		socket.Close()
		return nil, err
	}
	return connection, nil
}

func (p *httpProtocol) appendRequest(buffer []byte, operation *workload.Operation, _ int) []byte {
	template := &p.templates[operation.Kind]
	body := make([]byte, 0, 512)
	for index, parameter := range template.parameters {
		body = operation.AppendParameter(append(body, template.fragments[index]...), parameter)
	}
	body = append(body, template.fragments[len(template.parameters)]...)
	buffer = append(buffer, template.header...)
	if operation.Kind.IsWrite() {
		buffer = append(operation.AppendIdempotencyKey(append(buffer, "Idempotency-Key: "...)), "\r\n"...)
	}
	buffer = strconv.AppendInt(append(buffer, "Content-Length: "...), int64(len(body)), 10)
	return append(append(buffer, "\r\n\r\n"...), body...)
}

// parseResponse accepts only the compact form in which Quorate sends small responses.
func (p *httpProtocol) parseResponse(data []byte, response *response) (bool, error) {
	header, body, found := bytes.Cut(data, []byte("\r\n\r\n"))
	if !found {
		return false, nil
	}
	status, length := parseNumberAfter(header, "HTTP/1.1 "), parseNumberAfter(header, "\r\nContent-Length: ")
	if status < 0 || length < len(body) {
		return false, fmt.Errorf("response header %q lacks a status or the length of a body of %d bytes", header, len(body))
	}
	if len(body) < length {
		return false, nil
	}
	response.isDraining = bytes.Contains(header, []byte("\r\nConnection: close"))
	if status != http.StatusOK || bytes.Contains(body, []byte(`"error":`)) {
		response.outcome = classifyHTTPFailure(status, body)
		response.failure = fmt.Errorf("HTTP status %d: %s", status, bytes.TrimSpace(body))
		return true, nil
	}
	if _, values, found := bytes.Cut(body, []byte(`values":[[`)); found {
		return true, parseJSONRows(values, response)
	}
	response.changeCount = bytes.Count(body, []byte(`"rows_affected":1}`)) + bytes.Count(body, []byte(`"rows_affected":1,`))
	return true, nil
}

// parseNumberAfter returns the decimal number that follows the first prefix in text, or -1.
func parseNumberAfter(text []byte, prefix string) int {
	_, text, _ = bytes.Cut(text, []byte(prefix))
	if end := bytes.IndexFunc(text, func(character rune) bool { return character < '0' || character > '9' }); end >= 0 {
		text = text[:end]
	}
	number, err := strconv.Atoi(string(text))
	if err != nil {
		return -1
	}
	return number
}

func classifyHTTPFailure(status int, body []byte) outcome {
	var document struct{ Error string }
	switch {
	case status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests:
		return outcomeNotExecuted
	case status >= http.StatusInternalServerError || status == http.StatusRequestTimeout,
		status == http.StatusOK && json.Unmarshal(body, &document) == nil && document.Error != "":
		return outcomeUnknown
	default:
		return outcomeWrong
	}
}

// parseJSONRows reads rows of numbers and of strings without escapes. text starts at the first value.
func parseJSONRows(text []byte, response *response) error {
	for columnCount := 1; ; columnCount++ {
		var value []byte
		if len(text) > 0 && text[0] == '"' {
			value, text, _ = bytes.Cut(text[1:], []byte{'"'})
		} else {
			end := 0
			for end < len(text) && text[end] != ',' && text[end] != ']' {
				end++
			}
			value, text = text[:end], text[end:]
		}
		response.values = append(response.values, value)
		switch {
		case len(text) > 0 && text[0] == ',':
			text = text[1:]
		case bytes.HasPrefix(text, []byte("],[")):
			response.endRow(columnCount)
			text, columnCount = text[3:], 0
		case bytes.HasPrefix(text, []byte("]]")):
			response.endRow(columnCount)
			return nil
		default:
			return fmt.Errorf("unexpected JSON %.40q after a value", text)
		}
	}
}
