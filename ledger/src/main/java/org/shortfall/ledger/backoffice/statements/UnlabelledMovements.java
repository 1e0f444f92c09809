package org.shortfall.ledger.backoffice.statements;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.shortfall.ledger.actions.PayDates;
import org.shortfall.ledger.backoffice.statements.DatedPostings.Amended;
import org.shortfall.ledger.backoffice.statements.DatedPostings.Traded;
import org.shortfall.ledger.effects.AccountEffect;
import org.shortfall.ledger.effects.Closed;
import org.shortfall.ledger.effects.Effects;
import org.shortfall.ledger.effects.UnlabelledCash;
import org.shortfall.ledger.snapshot.ByAccount;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Accrual;
import org.shortfall.model.CashMovement;
import org.shortfall.model.RuleChange;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/**
 * The cash movements that stated no purpose. Any of them, whatever its amount, may include the payment of a dividend that its
 * account has had since the ex time. So it flags an account that is owed one in its currency, until the purpose comes or a statement
 * from after the pay date is booked. The cash, the dividend and the holding may come in any order, so each looks for the others.
 */
public final class UnlabelledMovements {
    /** An account's earlier movements are kept as one for each currency. */
    private static final int MOST_NAMED = 64;

    /** Busts and corrections from before version 8 are sought among so many of an account's latest postings. */
    private static final int MOST_SEARCHED = 1024;

    /** Each account's, earliest first. */
    public final ByAccount<List<UnlabelledCash>> accounts =
            new ByAccount<>(UnlabelledMovements::write, UnlabelledMovements::read);

    public final AmendedSpans amended;

    private final Sections state;
    private final Effects effects;

    UnlabelledMovements(Sections state, Effects effects) {
        this.state = state;
        this.effects = effects;
        amended = new AmendedSpans(state);
        state.versions.onActivation(RuleChange.CASH_KNOWN_BY_PURPOSE, this::takeOverEarlier);
    }

    /** The earlier rule has judged these against the dividends and trades so far, but more of those may still come. */
    private void takeOverEarlier() {
        for (int account = 0; account < state.names.accounts().size(); account++) {
            keep(
                    account,
                    state.postings.paymentsOf(account).stream()
                            .map(cash -> UnlabelledCash.several(cash.currency(), cash.timeNs())));
        }
    }

    void add(int account, CashMovement cash, long timeNs) {
        if (cash.amount().signum() != 0) {
            UnlabelledCash added = new UnlabelledCash(
                    cash.id().toString(),
                    state.instruments.currencyId(cash.currency()),
                    timeNs,
                    state.progress.position());
            keep(account, Stream.concat(of(account).stream(), Stream.of(added)));
        }
    }

    /** The movement is known to pay no dividend. */
    void explained(int account, CashMovement cash) {
        String name = cash.id().toString();
        remove(account, each -> each.name().equals(name));
        if (state.accounts.isDefined(account)) {
            effects.toAccount(account, new AccountEffect.PurposeStated(name));
        }
    }

    void dismissed(int account, long position) {
        remove(account, each -> each.isNamed() && each.position() == position);
    }

    void booked(int account, CashMovement cash, long timeNs) {
        if (state.dividends.anyPaidAfter(timeNs - state.dividends.keptNs())) {
            String name = cash.id().toString();
            // One that has waited in suspense may have lost its name to later ones.
            boolean isNamed = of(account).stream().anyMatch(each -> each.name().equals(name));
            review(
                    account,
                    each -> isNamed ? each.name().equals(name) : !each.isNamed() && each.timeNs() >= timeNs,
                    state.dividends.payDates(),
                    _ -> true);
        }
    }

    /** The account's holding at this time has changed, and so has what the instrument's later dividends owe it. */
    void held(int account, int instrument, long timeNs) {
        if (!state.dividends.anyPaidAfter(timeNs)) {
            return;
        }
        int buyer = state.names.instruments().survivor(instrument);
        if ((buyer != instrument || state.dividends.mayOwe(instrument, timeNs)) && hasAnySince(account, timeNs)) {
            review(
                    account,
                    _ -> true,
                    state.dividends.payDates(),
                    dividend -> dividend.exTimeNs() > timeNs
                            && (dividend.instrument() == instrument || dividend.instrument() == buyer));
        }
    }

    void wentEx(Accrual dividend) {
        PayDates payDates = state.dividends.payDatesOf(dividend.instrument());
        for (int account = 0; account < state.names.accounts().size(); account++) {
            if (hasAnySince(account, dividend.exTimeNs()) && state.ownership.owns(account)) {
                review(account, _ -> true, payDates, dividend::equals);
            }
        }
    }

    /** A statement from after the pay date has put the balance right, whether the payment had come by then or not. */
    private void review(
            int account, Predicate<UnlabelledCash> movements, PayDates payDates, Predicate<Accrual> dividends) {
        List<UnlabelledCash> chosen = of(account).stream().filter(movements).toList();
        if (chosen.isEmpty() || !state.accounts.isDefined(account)) {
            return;
        }
        Closed closed = state.cutOffs.of(account);
        effects.toAccount(
                account,
                new AccountEffect.CashWithNoPurpose(
                        chosen,
                        payDates,
                        dividends.and(dividend -> !closed.coversCash(payDates.paidNs(dividend))),
                        amendedDividends(account),
                        state.progress.position()));
    }

    /** A bank may have paid on a trade as it stood at any moment since the ex time. */
    private List<Accrual> amendedDividends(int account) {
        Stream<Accrual> ofPostings = state.postings
                .of(account)
                .limit(MOST_SEARCHED)
                .flatMap(posting -> posting instanceof Amended(Traded trade, long amendedNs, var _)
                        ? amended.dividendsIn(trade.instrument(), trade.timeNs(), amendedNs)
                        : Stream.empty());
        return Stream.concat(ofPostings, amended.dividendsIn(account))
                .distinct()
                .toList();
    }

    private boolean hasAnySince(int account, long timeNs) {
        List<UnlabelledCash> all = accounts.get(account);
        return all != null && all.getLast().timeNs() >= timeNs;
    }

    private List<UnlabelledCash> of(int account) {
        return Objects.requireNonNullElse(accounts.get(account), List.of());
    }

    private void remove(int account, Predicate<UnlabelledCash> chosen) {
        if (of(account).stream().anyMatch(chosen)) {
            keep(account, of(account).stream().filter(chosen.negate()));
        }
    }

    private void keep(int account, Stream<UnlabelledCash> movements) {
        List<UnlabelledCash> kept = new ArrayList<>();
        Map<Integer, Long> latestByCurrency = new TreeMap<>();
        // The last to arrive keep their names, so that one which is about to be booked is still found.
        for (UnlabelledCash cash : movements
                .sorted(Comparator.comparingLong(UnlabelledCash::position).reversed())
                .toList()) {
            if (cash.isNamed() && kept.size() < MOST_NAMED) {
                kept.add(cash);
            } else {
                latestByCurrency.merge(cash.currency(), cash.timeNs(), Math::max);
            }
        }
        latestByCurrency.forEach((currency, timeNs) -> kept.add(UnlabelledCash.several(currency, timeNs)));
        kept.sort(Comparator.comparingLong(UnlabelledCash::timeNs));
        if (kept.isEmpty()) {
            accounts.remove(account);
        } else {
            accounts.put(account, List.copyOf(kept));
        }
    }

    private static void write(List<UnlabelledCash> all, ByteWriter out) {
        out.varint(all.size());
        all.forEach(cash -> out.string(cash.name())
                .signed(cash.currency())
                .i64(cash.timeNs())
                .varint(cash.position()));
    }

    private static List<UnlabelledCash> read(ByteReader in) {
        return Stream.generate(() -> new UnlabelledCash(in.string(), (int) in.signed(), in.i64(), in.varint()))
                .limit(in.varint())
                .toList();
    }
}
