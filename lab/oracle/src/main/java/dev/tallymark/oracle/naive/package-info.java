/** A naive evaluator of the syntax tree. */
package dev.tallymark.oracle.naive;
