package org.shortfall.ledger.backoffice.definitions;

import java.util.BitSet;
import java.util.stream.Stream;
import org.shortfall.ledger.backoffice.flags.UnverifiedAccounts;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.effects.Closed;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Accrual;
import org.shortfall.model.Dividend;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Times;

/**
 * Flags what a shard stored before version 7. Those versions booked some inputs wrongly or not at all, and kept no trace of which.
 * A statement checks an account's positions and cash. It shows neither an option's terms nor a dividend that is still unpaid, so
 * those have flags of their own.
 */
record StateBeforeVersion7(Sections state) {
    /** At the activation of version 8. */
    void flag() {
        long upgradedNs = state.versions.version7SinceNs();
        if (upgradedNs == 0) {
            return;
        }
        new UnverifiedAccounts(state)
                .untilStatement(
                        Phrase.of(Wording.STORED_BEFORE_VERSION_7, Times.toInstant(upgradedNs)),
                        upgradedNs,
                        account -> !hasHadStatementSince(account, upgradedNs));
        state.instruments.forEachListed(id -> {
            oweOptionTerms(id, upgradedNs);
            doubtUnpaidDividends(id, upgradedNs);
        });
    }

    private boolean hasHadStatementSince(int account, long timeNs) {
        Closed closed = state.cutOffs.of(account);
        return closed.coversCash(timeNs) && !closed.halfAdjusted();
    }

    /** The last time at which an earlier version may have changed the option's terms unseen, or {@link TermTimes#NEVER}. */
    long mayHaveChangedNs(int option) {
        long upgradedNs = state.versions.version7SinceNs();
        return upgradedNs != 0 && isOld(option) && state.versions.has(RuleChange.OLD_STATE_IS_UNVERIFIED)
                ? upgradedNs
                : TermTimes.NEVER;
    }

    /** Version 7 was the first to date definitions. */
    private boolean isOld(int option) {
        return new ContractTimes(state).timeNs(option, TermColumn.DEFINITION) == TermTimes.NEVER;
    }

    /** An option that was defined after an action may be in the terms from before it, and one may have had its new terms early. */
    private void oweOptionTerms(int stock, long upgradedNs) {
        BitSet options = new BitSet();
        state.instruments.forEachOptionOn(
                stock, option -> options.set(option, isOld(option) && !state.adjustments.isSettled(option)));
        if (options.isEmpty()) {
            return;
        }
        new AdjustingActions(state)
                .needingOptionTermsNs(stock)
                .filter(actionNs -> actionNs <= upgradedNs)
                .max()
                .ifPresent(
                        actionNs -> state.unadjusted.owe(options, actionNs, Phrase.of(Wording.ACTION_BEFORE_UPGRADE)));
        options.stream().forEach(new EarlyTerms(state)::doubt);
    }

    private long latestPayNs(int stock, Dividend dividend) {
        long payNs = state.dividends.payTimeOf(stock, dividend);
        return payNs != 0 ? payNs : dividend.exTimeNs() + Accrual.LONGEST_NS;
    }

    /** A rename onto a defined name did not pay the holders under one name the earlier dividends of the other. */
    private void doubtUnpaidDividends(int absorbed, long upgradedNs) {
        int survivor = state.names.instruments().survivor(absorbed);
        if (survivor == absorbed || !state.instruments.isListed(survivor)) {
            return;
        }
        long knownNs = state.arrivals.absorbedNs(absorbed);
        long joinedNs = knownNs != 0 ? knownNs : upgradedNs;
        if (joinedNs > upgradedNs) {
            return;
        }
        Stream.of(absorbed, survivor)
                .flatMap(stock -> state.dividends.paid(stock).stream()
                        .filter(dividend -> state.dividends.stands(stock, dividend)
                                && (stock == absorbed || dividend.exTimeNs() <= joinedNs))
                        .map(dividend -> latestPayNs(stock, dividend)))
                .filter(payNs -> payNs > upgradedNs)
                .max(Long::compare)
                .ifPresent(payNs -> state.doubts.raiseOnAllWhoHaveHeld(
                        survivor,
                        Reason.Cause.UNSURE_MERGER,
                        Phrase.of(Wording.UNPAID_AT_JOIN, Times.toInstant(payNs))));
    }
}
