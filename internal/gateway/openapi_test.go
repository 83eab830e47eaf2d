package gateway

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/stretchr/testify/require"
)

var loadSpecification = sync.OnceValues(func() (*openapi3.T, error) {
	return openapi3.NewLoader().LoadFromFile("../../docs/openapi.yaml")
})

// requireDocumented holds the status, headers and JSON body of a response to docs/openapi.yaml.
// harness.send calls it for every request of every test.
func requireDocumented(t testing.TB, request *http.Request, response *httptest.ResponseRecorder) {
	specification, err := loadSpecification()
	require.NoError(t, err)
	path := specification.Paths.Value(strings.Replace(request.Pattern, "...", "", 1))
	if path == nil || path.GetOperation(request.Method) == nil {
		return // TestSpecificationListsExactlyTheRoutes shows that this is no operation.
	}
	require.NoError(t, openapi3filter.ValidateResponse(t.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: &openapi3filter.RequestValidationInput{
			Request: request,
			Route:   &routers.Route{Spec: specification, PathItem: path, Operation: path.GetOperation(request.Method)},
		},
		Status: response.Code, Header: response.Header(), Body: io.NopCloser(strings.NewReader(response.Body.String())),
		Options: &openapi3filter.Options{IncludeResponseStatus: true},
	}), "%s %s", request.Method, request.URL)
}

func TestSpecificationListsExactlyTheRoutes(t *testing.T) {
	specification, err := loadSpecification()
	require.NoError(t, err)
	require.NoError(t, specification.Validate(t.Context()))
	h := newHarness(t, Config{})
	fillPath := strings.NewReplacer("{id}", h.addBlob(1).id.String(), "{filename}", "name", "{path}", "a/b", "{range}", "0-", "{token}", "invalid").Replace
	var documented, served []string
	for pattern, path := range specification.Paths.Map() {
		for method, operation := range path.Operations() {
			documented = append(documented, method+" "+pattern)
			needsToken := h.sendRequest(method, fillPath(pattern), nil).Code == http.StatusUnauthorized
			require.Equal(t, operation.Security != nil, needsToken, "%s %s", method, pattern)
		}
	}
	for pattern, operations := range h.gateway.getRoutes() {
		for method := range operations {
			served = append(served, method+" "+strings.Replace(pattern, "...", "", 1))
		}
	}
	require.ElementsMatch(t, served, documented)
}
