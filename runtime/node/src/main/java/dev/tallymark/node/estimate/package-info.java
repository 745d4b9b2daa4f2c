/** What a program will cost before it is deployed, from its plan and the fleet's own traffic. */
package dev.tallymark.node.estimate;
