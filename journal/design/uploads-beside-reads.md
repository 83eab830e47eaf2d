# Uploads beside reads

## Problem

Uploads raised the p99 of a launch several times. The first cause is [bug 7800](../bugs/bug-7800-stale-credit-rate-fills-downlink.md).
