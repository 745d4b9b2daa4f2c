/** The incremental evaluator of one stage of a plan. */
package dev.tallymark.engine;
