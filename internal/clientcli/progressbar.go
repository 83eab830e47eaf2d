package clientcli

import (
	"io"
	"os"
	"sync"
	"time"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
	"golang.org/x/term"

	"github.com/vanterra/gimbal/client"
)

// progressFlags control the progress bar of a transfer.
type progressFlags struct {
	Quiet bool `short:"q" help:"Show no progress bar. There is none unless standard error is a terminal."`
}

// progressBar draws one transfer on standard error. Its zero value draws nothing.
type progressBar struct {
	container *mpb.Progress
	bar       *mpb.Bar

	mutex         sync.Mutex
	reportedBytes int64
	reportTime    time.Time
}

const (
	barRefreshInterval = 100 * time.Millisecond
	// rateSampleCount is the only age at which the moving average has no warm-up, in which it reads 0.
	rateSampleCount = 30
)

func (f progressFlags) startProgressBar(label string) *progressBar {
	if f.Quiet || !isTerminal(os.Stderr) {
		return &progressBar{}
	}
	container := mpb.New(mpb.WithOutput(os.Stderr), mpb.WithRefreshRate(barRefreshInterval))
	return &progressBar{container: container, bar: container.AddBar(0,
		mpb.PrependDecorators(decor.Name(label+" "), decor.CountersKiloByte("% .1f / % .1f")),
		mpb.AppendDecorators(decor.EwmaSpeed(decor.SizeB1000(0), "% .1f", rateSampleCount), decor.Name(" "), decor.EwmaETA(decor.ET_STYLE_GO, rateSampleCount)))}
}

func (p *progressBar) getOption() client.Option {
	return client.WithProgress(func(transferredBytes, totalBytes int64) {
		if p.bar == nil {
			return
		}
		p.mutex.Lock()
		defer p.mutex.Unlock()
		elapsed := time.Since(p.reportTime)
		if elapsed < barRefreshInterval && transferredBytes != totalBytes {
			return
		}
		p.bar.SetTotal(totalBytes, false)
		if p.reportTime.IsZero() || transferredBytes < p.reportedBytes {
			p.bar.SetCurrent(transferredBytes) // Resumed and repeated bytes say nothing about the rate.
		} else {
			p.bar.EwmaSetCurrent(transferredBytes, elapsed)
		}
		p.reportedBytes, p.reportTime = transferredBytes, time.Now()
	})
}

// getWriter returns a writer to file whose lines appear above the bar.
func (p *progressBar) getWriter(file *os.File) io.Writer {
	if p.bar != nil && isTerminal(file) {
		return p.container
	}
	return file
}

func (p *progressBar) stopRendering() {
	if p.bar != nil {
		p.bar.Abort(true)
		p.container.Wait()
	}
}

func isTerminal(file *os.File) bool { return term.IsTerminal(int(file.Fd())) }
