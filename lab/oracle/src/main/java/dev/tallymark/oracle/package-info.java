/** Independent evaluators and random programs, to judge the engine by. */
package dev.tallymark.oracle;
