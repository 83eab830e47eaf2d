package report

import (
	"fmt"
	"html"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/vanterra/gimbal/internal/lab/measure"
)

const (
	plotLeft, plotWidth, panelHeight = 70.0, 680.0, 200.0
	latencyTop, bandwidthTop         = 60.0, 320.0
	// smoothingSeconds is the width of the sliding window of a plotted p99.
	smoothingSeconds = 5
	// The latency axis is logarithmic from 1 ms to 10 s. Failed reads are drawn at its top.
	latencyDecades = 4
)

var classColors = map[string]string{
	"control": "#999999", "read": "#0072b2", "stream": "#56b4e9", "write": "#009e73",
	"repair": "#cc79a7", "handover": "#e69f00", unclassified: "#0072b2",
}

// plot is an SVG document of two panels that share a time axis.
type plot struct {
	strings.Builder
	secondCount int
}

// WritePlot draws p99 latency and the nodes' uplink traffic over time, as SVG.
func (r *Report) WritePlot(output io.Writer) error {
	p := &plot{secondCount: len(getMainRun(r.result).Seconds)}
	p.WriteString(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 920 570" font-family="sans-serif" font-size="12">` + "\n")
	p.WriteString(`<rect width="920" height="570" fill="white"/>` + "\n")
	p.drawText(plotLeft, 22, "start", strings.Join(append([]string{fmt.Sprintf("%s, seed %d", r.Scenario, r.Seed)}, r.Deviations...), "; "))
	p.drawBandwidth(r.result)
	p.drawLatency(r.result)
	for second := 0; second <= p.secondCount; second += int(max(getTickStep(float64(p.secondCount)), 1)) {
		p.drawText(p.getX(float64(second)), bandwidthTop+panelHeight+18, "middle", fmt.Sprintf("%d s", second))
	}
	for _, event := range r.Events {
		fmt.Fprintf(p, `<path d="M%.1f %gv%g" stroke="#555" stroke-dasharray="2 4"><title>%s</title></path>`+"\n",
			p.getX(float64(event.At)), latencyTop, panelHeight, html.EscapeString(event.Description))
	}
	p.WriteString("</svg>\n")
	_, err := io.WriteString(output, p.String())
	return err
}

func (p *plot) getX(second float64) float64 {
	return plotLeft + plotWidth*min(second/float64(p.secondCount), 1)
}

// getTickStep returns a round step that divides span into at most eight parts.
func getTickStep(span float64) float64 {
	unit := math.Pow(10, math.Floor(math.Log10(span/8)))
	for _, multiple := range []float64{1, 2, 5} {
		if unit*multiple*8 >= span {
			return unit * multiple
		}
	}
	return unit * 10
}

func (p *plot) drawText(x, y float64, anchor, text string) {
	fmt.Fprintf(p, `<text x="%.1f" y="%.1f" text-anchor="%s">%s</text>`+"\n", x, y, anchor, html.EscapeString(text))
}

func (p *plot) drawGridLine(y float64, label string) {
	fmt.Fprintf(p, `<path d="M%g %.1fh%g" stroke="#ddd"/>`+"\n", plotLeft, y, plotWidth)
	p.drawText(plotLeft-8, y+4, "end", label)
}

func (p *plot) drawLegendEntry(top float64, row int, color, label string) {
	y := top + 10 + 20*float64(row)
	fmt.Fprintf(p, `<rect x="%g" y="%g" width="12" height="12" fill="%s"/>`+"\n", plotLeft+plotWidth+15, y-10, color)
	p.drawText(plotLeft+plotWidth+33, y, "start", label)
}

func (p *plot) drawLatency(result *measure.Result) {
	p.drawText(plotLeft, latencyTop-12, "start", fmt.Sprintf("p99 latency in ms, over %d s windows (failed reads count as the top)", smoothingSeconds))
	getY := func(milliseconds float64) float64 {
		return latencyTop + panelHeight*(1-min(max(math.Log10(milliseconds), 0), latencyDecades)/latencyDecades)
	}
	for _, milliseconds := range []float64{1, 3, 10, 30, 100, 300, 1000, 3000, 10000} {
		p.drawGridLine(getY(milliseconds), fmt.Sprint(milliseconds))
	}
	legendRow := 0
	for _, series := range []struct {
		label, color string
		run          *measure.Run
		matches      func(measure.Group) bool
	}{
		{"control run", "#cccccc", result.Control, isBackground},
		{"control run, cold", "#777777", result.Control, isCold},
		{"crowd", "#009e73", result.Test, isCrowd},
		{"background", "#0072b2", result.Test, isBackground},
		{"background, cold", "#d55e00", result.Test, isCold},
	} {
		var points []string
		for second := range p.secondCount {
			window := selectRange(second-smoothingSeconds/2, second+smoothingSeconds/2+1)
			if p99 := getP99(sumSeconds(series.run, window), series.matches); p99.isMeasured() {
				points = append(points, fmt.Sprintf("%.1f,%.1f", p.getX(float64(second)+0.5), getY(float64(p99))))
			}
		}
		if len(points) > 0 {
			fmt.Fprintf(p, `<polyline points="%s" fill="none" stroke="%s" stroke-width="2"/>`+"\n", strings.Join(points, " "), series.color)
			p.drawLegendEntry(latencyTop, legendRow, series.color, series.label)
			legendRow++
		}
	}
}

// drawBandwidth stacks the traffic classes, highest priority at the bottom.
func (p *plot) drawBandwidth(result *measure.Result) {
	const mbitPerByte = 8 / 1e6
	seconds, capacityMbit := getMainRun(result).Seconds, result.Scenario.Cluster.GetCapacity()*mbitPerByte
	topMbit := max(capacityMbit, 1)
	classBytes := make([]map[string]float64, len(seconds))
	for second, interval := range seconds {
		classBytes[second] = splitUplinkBytes(interval)
		topMbit = max(topMbit, interval.Counters[measure.UplinkBytes]*mbitPerByte)
	}
	getY := func(mbit float64) float64 { return bandwidthTop + panelHeight*(1-mbit/topMbit) }
	p.drawText(plotLeft, bandwidthTop-12, "start", fmt.Sprintf("Node uplinks in Mbit/s (capacity %.0f)", capacityMbit))
	for mbit := 0.0; mbit <= topMbit; mbit += getTickStep(topMbit) {
		p.drawGridLine(getY(mbit), Value(mbit).String())
	}
	stackedMbit, legendRow := make([]float64, len(seconds)), 0
	for _, class := range append(slices.Clone(measure.TrafficClasses), unclassified) {
		var lower, upper []string
		for second := range seconds {
			x := p.getX(float64(second) + 0.5)
			lower = append(lower, fmt.Sprintf("%.1f,%.1f", x, getY(stackedMbit[second])))
			stackedMbit[second] += classBytes[second][class] * mbitPerByte
			upper = append(upper, fmt.Sprintf("%.1f,%.1f", x, getY(stackedMbit[second])))
		}
		if slices.Equal(lower, upper) {
			continue
		}
		slices.Reverse(lower)
		fmt.Fprintf(p, `<polygon points="%s" fill="%s"/>`+"\n", strings.Join(append(upper, lower...), " "), classColors[class])
		p.drawLegendEntry(bandwidthTop, legendRow, classColors[class], class)
		legendRow++
	}
}
