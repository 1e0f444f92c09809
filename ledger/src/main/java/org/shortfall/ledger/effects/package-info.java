/**
 * What inputs do to a book of accounts, as values that can't change. The apply thread makes them and a worker applies them, so none can
 * reach the apply thread's state by mistake. The interfaces are sealed to keep closures out.
 */
package org.shortfall.ledger.effects;
