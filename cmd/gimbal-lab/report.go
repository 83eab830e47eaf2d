package main

import (
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/vanterra/gimbal/internal/lab/measure"
	"github.com/vanterra/gimbal/internal/lab/report"
)

const resultFileName = "result.bin"

// reportFlags say where a report goes.
type reportFlags struct {
	JSON   bool   `help:"Print the report as JSON."`
	Output string `type:"path" placeholder:"DIR" help:"Save the report, its plot, the raw result, logs and metrics here."`
	Strict bool   `help:"Fail if the run is void or a \"must hold\" check does not pass. Wrong answers and lost blobs always fail."`
}

func writeJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// saveFile writes a file in the output directory, if there is one.
func (f *reportFlags) saveFile(name string, write func(io.Writer) error) error {
	if f.Output == "" {
		return nil
	}
	if err := os.MkdirAll(f.Output, 0o750); err != nil {
		return err
	}
	file, err := os.Create(filepath.Join(f.Output, name))
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}

func (f *reportFlags) publishReport(result *measure.Result) error {
	evaluated := report.New(result)
	writeReportJSON := func(output io.Writer) error { return writeJSON(output, evaluated) }
	printReport := evaluated.WriteText
	if f.JSON {
		printReport = writeReportJSON
	}
	err := errors.Join(
		printReport(os.Stdout),
		f.saveFile("report.txt", evaluated.WriteText),
		f.saveFile("report.json", writeReportJSON),
		f.saveFile("plot.svg", evaluated.WritePlot),
		f.saveFile(resultFileName, result.Write),
		evaluated.CheckCorrectness(),
	)
	if f.Strict {
		err = errors.Join(err, evaluated.CheckRequirements())
	}
	return err
}
