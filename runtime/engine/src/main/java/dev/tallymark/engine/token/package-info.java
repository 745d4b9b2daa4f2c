/** Tokens, which stand for the values of blinded columns away from their depots. */
package dev.tallymark.engine.token;
