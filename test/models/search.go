// Package models searches small models of planned protocol rules exhaustively. It imports no product code.
// The rules are in journal/design/write-intents.md, tombstone-floor.md and loss-history.md.
package models

import (
	"fmt"
	"slices"
)

// Model is a transition system with states of type S.
type Model[S comparable] interface {
	GetInitialState() S
	// VisitSuccessors calls visit for each action that is enabled in state.
	VisitSuccessors(state S, visit func(action string, successor S))
	// FindViolation returns the name of a property that state violates, or "".
	FindViolation(state S) string
}

// maxStateCount keeps a search below about 8 GB.
const maxStateCount = 50_000_000

// Result is the outcome of SearchStates.
type Result struct {
	StateCount int
	// Violation is empty if every state satisfies the properties. Otherwise Schedule is a shortest path to it.
	Violation string
	Schedule  []string
	// Actions has each action that was enabled in some state.
	Actions map[string]bool
}

// SearchStates visits the reachable states of model breadth first, until one violates a property.
func SearchStates[S comparable](model Model[S]) Result {
	states, parentIndexes := []S{model.GetInitialState()}, []int32{0}
	visited := map[S]struct{}{states[0]: {}}
	result := Result{Actions: map[string]bool{}}
	for index := 0; index < len(states); index++ {
		if result.Violation = model.FindViolation(states[index]); result.Violation != "" {
			for ; index != 0; index = int(parentIndexes[index]) {
				result.Schedule = append(result.Schedule, describeStep(model, states[parentIndexes[index]], states[index]))
			}
			slices.Reverse(result.Schedule)
			break
		}
		if len(states) > maxStateCount {
			result.Violation = fmt.Sprintf("the model has over %d states", maxStateCount)
			break
		}
		model.VisitSuccessors(states[index], func(action string, successor S) {
			if successor == states[index] {
				return
			}
			if _, isVisited := visited[successor]; !isVisited {
				visited[successor], result.Actions[action] = struct{}{}, true
				states, parentIndexes = append(states, successor), append(parentIndexes, int32(index))
			}
		})
	}
	result.StateCount = len(states)
	return result
}

func describeStep[S comparable](model Model[S], parent, child S) (description string) {
	model.VisitSuccessors(parent, func(action string, successor S) {
		if successor == child {
			description = fmt.Sprintf("%-22s %v", action, child)
		}
	})
	return description
}
