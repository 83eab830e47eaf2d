package trial

import (
	"os"
	"strconv"
)

func get(n string) int { v, _ := strconv.Atoi(os.Getenv(n)); return v }

var A, B, C, D, E, F, G, H = get("XA"), get("XB"), get("XC"), get("XD"), get("XE"), get("XF"), get("XG"), get("XH")
