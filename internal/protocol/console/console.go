// Package console serves the operator's web page. The page holds no data: it calls the HTTP API of
// the node that served it.
package console

import (
	"embed"
	"net/http"
	"strings"
)

// AssetPath is the prefix of the page's scripts, style sheet and icon.
const AssetPath = "/console/"

// contentSecurityPolicy allows only the page's own files. Its Trusted Types directives make the
// browser refuse every API that turns a string into markup or code.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed assets
var assets embed.FS

// ServeAsset serves the page at / and at AssetPath, and its files below AssetPath.
func ServeAsset(response http.ResponseWriter, request *http.Request) {
	name, isAsset := strings.CutPrefix(request.URL.Path, AssetPath)
	if !isAsset || name == "" {
		name = "index.html"
	}
	response.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	http.ServeFileFS(response, request, assets, "assets/"+name)
}
