/** Faults on real processes, a record of what clients saw, and its check against the promises. */
package dev.tallymark.bench.chaos;
