/** The demo: a small fleet, four days, and one depot cut off. */
package dev.tallymark.workbench.demo;
