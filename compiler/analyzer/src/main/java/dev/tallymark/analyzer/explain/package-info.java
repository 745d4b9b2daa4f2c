/** The analysis and the plan, in the words of an analyst. */
package dev.tallymark.analyzer.explain;
