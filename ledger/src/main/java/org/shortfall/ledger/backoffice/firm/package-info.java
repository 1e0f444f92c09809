/**
 * What the shards have to agree on: whose each account is, the order of firm-wide inputs, and API tokens.
 */
@NullMarked
package org.shortfall.ledger.backoffice.firm;

import org.jspecify.annotations.NullMarked;
