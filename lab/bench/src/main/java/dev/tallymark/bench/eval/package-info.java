/** Benchmarks of the engine in one process. */
package dev.tallymark.bench.eval;
