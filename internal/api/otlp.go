package api

import (
	"mime"
	"net/http"
	"strings"

	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"
	"google.golang.org/genproto/googleapis/rpc/code"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/anypb"
	"google.golang.org/protobuf/types/known/emptypb"
)

const jsonType = "application/json"

// otlp serves OTLP over HTTP.
func (s *server) otlp(q *request) error {
	mediaType := mediaTypeOf(q.Request)
	if mediaType != protobufType && mediaType != jsonType {
		return fail(http.StatusUnsupportedMediaType, "Content-Type %.80q is not supported: use %s or %s", mediaType, protobufType, jsonType)
	}
	return s.writeBody(q, q.encoding(), func(body []byte) error {
		return q.collector.OTLP(q.Context(), body, mediaType == jsonType)
	})
}

func mediaTypeOf(r *http.Request) string {
	mediaType, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type")) // "" if it is malformed
	return mediaType
}

// replyOTLP answers in the request's content type. Bad rows are a partial
// success, which clients log and do not retry.
func replyOTLP(w http.ResponseWriter, r *http.Request, o outcome) {
	response := pmetricotlp.NewExportResponse()
	mediaType, marshal, marshalResponse := protobufType, proto.Marshal, response.MarshalProto
	if mediaTypeOf(r) == jsonType {
		mediaType, marshal, marshalResponse = jsonType, protojson.Marshal, response.MarshalJSON
	}
	w.Header().Set("Content-Type", mediaType)

	// Marshalling fails only on text that is not UTF-8, and writing only if the
	// client has gone.
	var body []byte
	switch {
	case o.failure != nil:
		body, _ = marshal(rpcStatus(o.failure))
		w.WriteHeader(o.failure.status)
	case o.rejects.Len() > 0:
		response.PartialSuccess().SetRejectedDataPoints(int64(o.rejects.Points()))
		response.PartialSuccess().SetErrorMessage(strings.ToValidUTF8(o.summary(), "?"))
		body, _ = marshalResponse()
	default: // the partial success must be unset, and the library's response always has one
		body, _ = marshal(new(emptypb.Empty))
	}
	_, _ = w.Write(body)
}

func rpcStatus(f *statusError) *status.Status {
	s := &status.Status{Code: int32(rpcCode(f.status)), Message: strings.ToValidUTF8(f.text, "?")}
	if f.status == http.StatusBadRequest {
		detail, _ := anypb.New(&errdetails.BadRequest{FieldViolations: []*errdetails.BadRequest_FieldViolation{{Description: s.GetMessage()}}})
		s.Details = append(s.Details, detail)
	}
	return s
}

func rpcCode(httpStatus int) code.Code {
	switch httpStatus {
	case http.StatusUnauthorized:
		return code.Code_UNAUTHENTICATED
	case http.StatusForbidden:
		return code.Code_PERMISSION_DENIED
	case http.StatusTooManyRequests:
		return code.Code_RESOURCE_EXHAUSTED
	case http.StatusServiceUnavailable:
		return code.Code_UNAVAILABLE
	}
	return code.Code_INVALID_ARGUMENT
}
