package org.shortfall.ledger.backoffice.definitions;

import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.effects.AccountEffect;
import org.shortfall.ledger.effects.Effects;
import org.shortfall.ledger.snapshot.RecentKeys;
import org.shortfall.ledger.state.Sections;
import org.shortfall.margin.rules.Tie;
import org.shortfall.model.Kind;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;

/**
 * Doubts an account that opens with options on a future, until the future is confirmed. An opening adds an option's premium, and
 * the cash has that already if the option is margined like a future. No term says whether it is.
 */
public final class OpenedPremiums {
    /** Each account's opening is doubted once for a future, so that loading its file again raises nothing. */
    public final RecentKeys doubted = new RecentKeys();

    private final Sections state;
    private final Effects effects;

    public OpenedPremiums(Sections state, Effects effects) {
        this.state = state;
        this.effects = effects;
    }

    public void opened(int account, int instrument, long millionths) {
        if (!state.instruments.isOption(instrument)
                || millionths == 0
                || !state.versions.has(RuleChange.OPENED_PREMIUMS_ARE_CONFIRMED)) {
            return;
        }
        int future = state.instruments.get(instrument).terms().underlying();
        if (state.instruments.get(future).terms().kind() != Kind.FUTURE) {
            return;
        }
        long key = RecentKeys.key(
                state.names.accounts().name(account), state.names.instruments().name(future));
        if (!doubted.has(key)) {
            doubted.put(key, 0);
            state.doubts.raiseOnInstrument(future, Reason.Cause.OPENED_PREMIUM, Phrase.NONE);
            effects.toAccount(account, new AccountEffect.Tied(new Tie(future, Reason.Cause.OPENED_PREMIUM)));
        }
    }
}
