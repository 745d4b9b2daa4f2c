/** Utilities over the checked program that the passes share. */
package dev.tallymark.analyzer.ir;
