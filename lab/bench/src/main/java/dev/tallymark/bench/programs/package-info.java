/** Analysts' programs, made from a seed. */
package dev.tallymark.bench.programs;
