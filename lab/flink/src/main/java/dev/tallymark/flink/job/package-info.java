/** What runs inside Flink. */
package dev.tallymark.flink.job;
