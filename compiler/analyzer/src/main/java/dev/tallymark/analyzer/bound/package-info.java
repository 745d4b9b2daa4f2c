/** Upper bounds on integer terms: a small algebra, exact for shifts and buckets. */
package dev.tallymark.analyzer.bound;
