/** Northgate traffic, made from a seed. */
package dev.tallymark.bench.traffic;
