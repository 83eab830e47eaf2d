// Command simulate runs seeds of the simulation so that they replay exactly, optionally against a
// mutated product. It builds the tests with a patched Go runtime and starts one process per seed.
package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/base/knownbug"
)

const runTimeout = 5 * time.Minute

// errTimeout is no evidence about the product, since the machine may be overloaded.
var errTimeout = fmt.Errorf("the tests did not end within %v", runTimeout)

// failurePattern matches the most informative line of a failed run.
var failurePattern = regexp.MustCompile(`VIOLATION at .*|(?m:^(panic|fatal error): .*)|Error: +\t(Received unexpected error:\s+)?.*`)

type command struct {
	First    int    `arg:"" help:"First seed."`
	Last     int    `arg:"" optional:"" help:"Last seed. Without it, the trace of the first seed is printed."`
	Mutation string `enum:",${mutations}" default:"" help:"Remove a safety rule, and require a failure of a seed, or else of a directed test. One of ${mutations}."`
	Run      string `placeholder:"PATTERN" help:"With --mutation, run only these directed tests."`
	Output   string `type:"path" placeholder:"FILE" help:"Also copy the test binary here, to run seeds on other machines."`
}

func main() {
	var c command
	parsed := kong.Parse(&c, kong.Vars{"mutations": strings.Join(slices.Sorted(maps.Keys(mutations)), ",")})
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	parsed.FatalIfErrorf(c.runCommand(ctx))
}

func (c command) runCommand(ctx context.Context) error {
	directory, err := os.MkdirTemp("", "gimbal-simulate")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	binary, err := buildTests(ctx, directory, mutations[c.Mutation])
	if err != nil {
		return err
	}
	if c.Output != "" {
		content, err := os.ReadFile(binary)
		if err == nil {
			err = os.WriteFile(c.Output, content, 0o755)
		}
		if err != nil {
			return err
		}
	}
	if c.Last == 0 {
		output, err := runSeed(ctx, binary, c.First, "-test.v")
		fmt.Print(output)
		return err
	}
	failureCount, timeoutCount := runSeeds(ctx, binary, c.First, c.Last)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	fmt.Printf("%d of %d seeds failed\n", failureCount, c.Last-c.First+1)
	switch {
	case c.Mutation == "" && failureCount > 0:
		return errors.New("the simulation found violations")
	case c.Mutation == "" || failureCount > timeoutCount:
		return nil
	}
	// Neither a timeout nor an expected failure that the mutation makes pass has detected it.
	output, err := runTests(ctx, binary, []string{knownbug.SkipVariable + "=1"}, "-test.skip=TestRandomFaults", "-test.run="+c.Run, "-test.failfast")
	failedTests := regexp.MustCompile(`(?m:^--- FAIL: \S+)`).FindAllString(output, -1)
	switch fmt.Printf("directed tests that failed under %s: %v\n", c.Mutation, failedTests); {
	case len(failedTests) > 0:
		return nil
	case errors.Is(err, errTimeout):
		return fmt.Errorf("the mutation %s has no result: %w; select fewer with --run", c.Mutation, err)
	}
	return fmt.Errorf("the mutation %s was not detected", c.Mutation)
}

// buildTests returns the path of the test binary.
func buildTests(ctx context.Context, directory string, mutation []patch) (string, error) {
	output, err := exec.CommandContext(ctx, "go", "env", "GOROOT", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("go env: %w", err)
	}
	goRoot, goMod, _ := strings.Cut(strings.TrimSpace(string(output)), "\n")
	moduleRoot, files := filepath.Dir(goMod), overlay{}
	if err := errors.Join(files.applyPatches(filepath.Join(goRoot, "src"), runtimePatches), files.applyPatches(moduleRoot, mutation)); err != nil {
		return "", err
	}
	overlayPath, err := files.writeFiles(directory)
	if err != nil {
		return "", err
	}
	binary := filepath.Join(directory, "simulation.test")
	build := exec.CommandContext(ctx, "go", "test", "-c", "-vet=off", "-overlay", overlayPath, "-o", binary, "./internal/simulation")
	// The order of a map with pointer keys depends on addresses.
	build.Dir, build.Env, build.Stderr = moduleRoot, append(os.Environ(), "GOEXPERIMENT=norandomizedheapbase64"), os.Stderr
	return binary, build.Run()
}

// runSeeds prints one line for each seed that fails, and returns their number and that of the timeouts among them.
func runSeeds(ctx context.Context, binary string, first, last int) (failures, timeouts int64) {
	var failureCount, timeoutCount atomic.Int64
	var workers errgroup.Group
	workers.SetLimit(runtime.NumCPU())
	for seed := first; seed <= last && ctx.Err() == nil; seed++ {
		workers.Go(func() error {
			if output, err := runSeed(ctx, binary, seed); err != nil && ctx.Err() == nil {
				if failureCount.Add(1); errors.Is(err, errTimeout) {
					timeoutCount.Add(1)
				}
				fmt.Printf("seed %d: %v: %.300s\n", seed, err, strings.Join(strings.Fields(failurePattern.FindString(output)), " "))
			}
			return nil
		})
	}
	_ = workers.Wait() // the workers return no errors
	return failureCount.Load(), timeoutCount.Load()
}

func runSeed(ctx context.Context, binary string, seed int, arguments ...string) (string, error) {
	// The memory limit is a safeguard: a run that reaches it no longer replays exactly.
	environment := []string{"GIMBAL_SIMULATION_SEEDS=" + strconv.Itoa(seed), "GOGC=off", "GOMEMLIMIT=2GiB", "GOMAXPROCS=1"}
	return runTests(ctx, binary, environment, append(arguments, "-test.run=TestRandomFaults")...)
}

func runTests(ctx context.Context, binary string, environment []string, arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, runTimeout, errTimeout)
	defer cancel()
	run := exec.CommandContext(ctx, binary, arguments...)
	run.Env = append(os.Environ(), environment...)
	output, err := run.CombinedOutput()
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return string(output), err
}
