package org.shortfall.ledger.backoffice.definitions;

import java.util.Set;
import java.util.function.Function;
import org.shortfall.model.Input;

/**
 * What an input says of the columns of one instrument or account.
 *
 * @param name what messages call the instrument or account
 * @param isNew whether nothing stands that it could replace
 * @param changed those of the stated columns that have another value now
 * @param without the same input, less the columns for which a later statement stands
 */
record Restatement(
        String name,
        TermTimes times,
        boolean isNew,
        Set<TermColumn> stated,
        Set<TermColumn> changed,
        Function<Set<TermColumn>, Input> without) {}
