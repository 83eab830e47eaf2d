package s3

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"net/http"
	"strings"
	"time"

	"github.com/gofiber/fiber/v3"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/versity/versitygw/s3api/middlewares"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3log"
	"golang.org/x/time/rate"
)

// maxSlowDownLineRate is in lines per second.
const maxSlowDownLineRate = 10

// observer logs and counts requests. It implements s3log.AuditLogger.
type observer struct {
	logger    *slog.Logger
	logsReads bool
	requests  *prometheus.CounterVec
	// slowDownLines limits the lines of SlowDown, which would double the CPU time of a refusal.
	slowDownLines *rate.Limiter
}

func (b *backend) newObserver() *observer {
	factory := promauto.With(b.Registerer)
	addGauge := func(name, help string, countRows func(context.Context) (int64, error)) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			rowCount, err := countRows(b.ctx)
			if err != nil {
				return math.NaN()
			}
			return float64(rowCount)
		})
	}
	addGauge("gimbal_s3_unused_references", "Private references whose deletion is due.", b.collector.CountDueGarbage)
	addGauge("gimbal_s3_outbox_entries", "Publications and withdrawals that the cluster may not have yet.", b.Catalog.CountEntries)
	slowDownLines := rate.NewLimiter(maxSlowDownLineRate, maxSlowDownLineRate)
	return &observer{logger: b.Logger, logsReads: b.LogsReads, slowDownLines: slowDownLines, requests: factory.NewCounterVec(prometheus.CounterOpts{
		Name: "gimbal_s3_requests_total", Help: "Requests by operation and S3 error code, which is OK for a success.",
	}, []string{"operation", "code"})}
}

// Log omits the query, which may hold a signature. The line of a download follows its end.
func (o *observer) Log(ctx fiber.Ctx, err error, body []byte, meta s3log.LogMeta) {
	r, _ := ctx.Locals(requestKey{}).(*request)
	if r != nil && errors.Is(err, s3err.GetAPIError(s3err.ErrBadRequest)) { // versitygw uses it only for such keys.
		err = errSlashKey
		r.finishResponse = func() { _ = r.sendError(errSlashKey) } // It only fills a buffer.
	}
	if r != nil && r.documentError != nil {
		err = r.documentError
		r.finishResponse = func() { _ = r.sendError(r.documentError) }
	} else if r != nil && err != nil && errors.Is(context.Cause(r.clientContext), errClientGone) {
		err = errClientGone
	}
	code, level := getErrorCode(err), slog.LevelInfo
	if err != nil && getErrorResponse(err).StatusCode() >= http.StatusInternalServerError {
		level = slog.LevelWarn
	}
	if r == nil || !r.isOutcomePending {
		o.countRequest(meta.Action, err)
	}
	isRead := ctx.Method() == http.MethodGet || ctx.Method() == http.MethodHead || ctx.Method() == http.MethodOptions
	if isRead && !o.logsReads && level == slog.LevelInfo || errors.Is(err, errSlowDown) && !o.slowDownLines.Allow() {
		return
	}
	requestID, _ := utils.EnsureRequestIDs(ctx)
	path := ctx.Path()
	if form, isForm := utils.ContextKeyObjectPostResult.Get(ctx).(middlewares.PostObjectResult); isForm {
		path = strings.TrimSuffix(path, "/") + "/" + form.Fields["key"]
	}
	attributes := []any{
		"operation", meta.Action, "path", strings.Clone(path), "code", code, "owner", strings.Clone(getAccount(ctx.RequestCtx()).Access),
		"client", strings.Clone(ctx.IP()), "blob_id", string(ctx.Response().Header.Peek(blobIDHeader)), "request_id", requestID,
	}
	if r != nil && r.isSkipped {
		attributes = append(attributes, "is_skipped", true)
	}
	if level == slog.LevelWarn {
		attributes = append(attributes, "error", err)
	}
	startTime := ctx.RequestCtx().Time()
	writeLine := func(sentBytes int64) {
		o.logger.Log(context.Background(), level, "request", append(attributes, "bytes", sentBytes, "total_ms", time.Since(startTime).Milliseconds())...)
	}
	if r != nil && r.download != nil && isRead && err == nil {
		r.afterResponse = func() { writeLine(r.download.sentBytes) }
	} else {
		writeLine(int64(len(body)))
	}
}

func (o *observer) countRequest(operation string, err error) {
	o.requests.WithLabelValues(operation, getErrorCode(err)).Inc()
}

func getErrorCode(err error) string {
	if err == nil {
		return "OK"
	}
	return getErrorResponse(err).BaseError().Code
}

func (*observer) HangUp() error   { return nil }
func (*observer) Shutdown() error { return nil }

// getErrorResponse returns the S3 error with which err is answered.
func getErrorResponse(err error) s3err.S3Error {
	if response, isResponse := errors.AsType[s3err.S3Error](err); isResponse {
		return response
	}
	return s3err.GetAPIError(s3err.ErrInternalError)
}
