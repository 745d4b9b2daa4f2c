/** Random programs, facts and closes, from a seed. */
package dev.tallymark.oracle.random;
