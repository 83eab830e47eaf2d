package planner_test

import _ "github.com/vanterra/gimbal/internal/base/propertytest" // Seeds the property tests.
