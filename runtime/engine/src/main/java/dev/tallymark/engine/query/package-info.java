/** Bodies of rules, compiled to loops that run on fuel. */
package dev.tallymark.engine.query;
