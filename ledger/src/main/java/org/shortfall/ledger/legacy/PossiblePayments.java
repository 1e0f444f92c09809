package org.shortfall.ledger.legacy;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.shortfall.ledger.backoffice.statements.DatedPostings;
import org.shortfall.ledger.backoffice.statements.DatedPostings.Amended;
import org.shortfall.ledger.backoffice.statements.DatedPostings.Paid;
import org.shortfall.ledger.backoffice.statements.DatedPostings.Posting;
import org.shortfall.ledger.effects.AccountEffect;
import org.shortfall.ledger.effects.BookEffect;
import org.shortfall.ledger.effects.Effects;
import org.shortfall.ledger.effects.Payment;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Accrual;
import org.shortfall.model.Reason;

/**
 * Up to version 5: cash movements that may be the payment of a dividend, which its account has had since the ex time. The cash, the dividend, the
 * holding and its amendments may come in any order, so each looks for the others. Cash of another stated purpose is never one.
 */
public record PossiblePayments(Sections state, Effects effects) {
    /** Cash is compared with only so many of its account's latest amendments. */
    private static final int MOST_TRIED = 64;

    /** Those are sought among so many postings, as most of a busy account's are fees. */
    private static final int MOST_SEARCHED = 1024;

    /** Follows each cash movement. */
    public void moved(Paid cash) {
        if (!state.dividends.anyPaidAfter(cash.timeNs() - Accrual.LONGEST_NS)) {
            return;
        } else if (!state.history.isKept()) {
            effects.toAccount(cash.account(), new AccountEffect.AccrualPaid(cash.amount(), cash.timeNs()));
            return;
        }
        DatedPostings.paymentOf(cash).ifPresent(payment -> {
            ask(payment, state.dividends.payers());
            amendments(state.postings.of(cash.account()).limit(MOST_SEARCHED))
                    .limit(MOST_TRIED)
                    .forEach(amended -> doubtIfChanged(amended, List.of(payment)));
        });
    }

    /** Follows a trade or an opening of this time, which may be owed a dividend whose payment has come already. */
    public void accrued(int account, int instrument, long timeNs) {
        if (state.history.isKept() && state.dividends.anyPaidAfter(instrument, timeNs)) {
            Map<Integer, String> payer =
                    Map.of(instrument, state.names.instruments().name(instrument));
            state.postings.paymentsOf(account).stream()
                    .filter(cash -> cash.timeNs() > timeNs)
                    .forEach(cash -> ask(cash, payer));
        }
    }

    /** Follows each bust and correction that is booked. */
    public void amended(Amended amended) {
        if (state.history.isKept()
                && state.dividends.anyPaidAfter(amended.trade().timeNs())) {
            doubtIfChanged(amended, state.postings.paymentsOf(amended.account()));
        }
    }

    /** Follows each dividend that is paid, and one that a late split has paid again, as it is then another amount. */
    public void paid(int instrument, long exTimeNs) {
        List<Payment> since = state.postings
                .paymentsSince(exTimeNs)
                .filter(cash -> state.ownership.owns(cash.account()))
                .toList();
        if (!since.isEmpty()) {
            effects.toHolders(new BookEffect.EarlierPayments(
                    since, state.statedActions.doubt(Reason.Cause.DIVIDEND_TWICE, instrument, exTimeNs)));
            amendments(state.postings.since(exTimeNs))
                    .filter(amended -> isPaidBy(amended, instrument) && state.ownership.owns(amended.account()))
                    .forEach(amended -> doubtIfChanged(
                            amended, state.postings.paymentsOf(amended.account()), instrument, exTimeNs));
        }
    }

    private void ask(Payment cash, Map<Integer, String> payers) {
        effects.toAccount(
                cash.account(),
                new AccountEffect.MayPayDividend(cash, Reason.Cause.DIVIDEND_TWICE, payers, state.progress.position()));
    }

    private void doubtIfChanged(Amended amended, List<Payment> payments) {
        int traded = amended.trade().instrument();
        Stream.of(traded, state.names.instruments().survivor(traded))
                .distinct()
                .forEach(payer -> state.dividends.paid(payer).stream()
                        .filter(dividend -> state.dividends.stands(payer, dividend))
                        .forEach(dividend -> doubtIfChanged(amended, payments, payer, dividend.exTimeNs())));
    }

    /** A bank may have paid on the trade as it stood at any moment since the ex time, so the size of the cash says nothing. */
    private void doubtIfChanged(Amended amended, List<Payment> payments, int payer, long exTimeNs) {
        int currency = state.instruments.get(payer).terms().currency();
        Accrual accrual = new Accrual(exTimeNs, payer);
        if (amended.trade().timeNs() < exTimeNs
                && exTimeNs <= amended.timeNs()
                && payments.stream()
                        .anyMatch(cash -> cash.currency() == currency && accrual.mayBeUnpaidAt(cash.timeNs()))) {
            effects.toAccount(
                    amended.account(),
                    new AccountEffect.Noted(state.statedActions.doubt(Reason.Cause.DIVIDEND_TWICE, payer, exTimeNs)));
        }
    }

    private boolean isPaidBy(Amended amended, int payer) {
        int traded = amended.trade().instrument();
        return traded == payer || state.names.instruments().survivor(traded) == payer;
    }

    private static Stream<Amended> amendments(Stream<Posting> postings) {
        return postings.filter(Amended.class::isInstance).map(Amended.class::cast);
    }
}
