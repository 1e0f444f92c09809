package org.shortfall.ledger.backoffice.payouts;

import static org.shortfall.ledger.snapshot.Hashes.mix;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.backoffice.bookings.Need;
import org.shortfall.ledger.backoffice.bookings.Repeats;
import org.shortfall.ledger.backoffice.bookings.Suspense;
import org.shortfall.ledger.backoffice.bookings.Trades;
import org.shortfall.ledger.backoffice.payouts.BookedDeliveries.Booked;
import org.shortfall.ledger.backoffice.payouts.BookedDeliveries.Outdated;
import org.shortfall.ledger.backoffice.payouts.BookedDeliveries.UnderlyingTrade;
import org.shortfall.ledger.backoffice.statements.DatedPostings;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.core.Verdicts;
import org.shortfall.ledger.effects.Effects;
import org.shortfall.ledger.identity.IdentityMatch;
import org.shortfall.ledger.identity.StatedTime;
import org.shortfall.ledger.names.InstrumentNames;
import org.shortfall.ledger.names.NameTables;
import org.shortfall.ledger.names.Names;
import org.shortfall.ledger.state.Sections;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.CashMovement;
import org.shortfall.model.Decimals;
import org.shortfall.model.Delivery;
import org.shortfall.model.Instrument;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Kind;
import org.shortfall.model.Limits;
import org.shortfall.model.Quantity;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Validator;
import org.shortfall.protocol.HeldDeliveries;

/**
 * Books exercises and assignments as two trades. If the option was settled in cash first, its trade takes that cash
 * back, so the order of a delivery and the expiry does not matter. Each first waits in suspense for its {@link HoldingChecks check}.
 */
public final class Deliveries {
    private final Sections state;
    private final NameTables names;
    private final Trades trades;
    private final Repeats repeats;
    private final Effects effects;

    private interface Leg {
        void book(int account, int book, int instrument, long millionths, long price, long timeNs);
    }

    public Deliveries(Sections state, Effects effects) {
        this.state = state;
        names = state.names;
        trades = new Trades(state, effects);
        repeats = new Repeats(state);
        this.effects = effects;
    }

    public Verdict take(Delivery delivery) {
        int source = names.sources().intern(delivery.source());
        int account = names.accounts().intern(delivery.account());
        int book = names.books().intern(delivery.book());
        int spelling = names.instruments().spellings().intern(delivery.option());
        IntToLongFunction underName = name ->
                mix(mix(mix(mix(6, account), book), name), delivery.contracts().millionths());
        long fingerprint = underName.applyAsLong(spelling);
        StatedTime stated = state.times.of(account, delivery);
        IdentityMatch seen = state.identities.judge(source, delivery.sequence(), fingerprint, stated);
        if (seen == IdentityMatch.DIFFERENT
                && otherNames(delivery)
                        .mapToLong(underName)
                        .anyMatch(other ->
                                state.identities.judge(source, delivery.sequence(), other) == IdentityMatch.SAME)) {
            seen = state.identities.judgeCopy(source, delivery.sequence(), fingerprint, stated);
        }
        if (seen != IdentityMatch.NEW) {
            return repeats.of(seen, delivery.id(), fingerprint, delivery);
        }
        int option = trades.instrumentAt(spelling, delivery.timeNs());
        if (state.instruments.isListed(option)) {
            var _ = underlyingTrade(delivery, option);
        }
        if (state.suspense.isFullFor(delivery.source())) {
            boolean wouldWait = need(state.progress.position(), delivery) != null;
            if (state.versions.has(RuleChange.REFUSED_NUMBERS_ARE_AWAITED)) {
                // One that only passes through for its check may use the reserve.
                if (wouldWait || state.suspense.isFullForAll()) {
                    return repeats.refuse(delivery.id(), delivery, Suspense.FULL);
                }
            } else if (wouldWait || isChecked()) {
                return Suspense.FULL;
            }
        }
        state.identities.save(source, delivery.sequence(), fingerprint, delivery.timeNs(), account);
        place(state.progress.position(), delivery);
        return Verdict.SAVED;
    }

    /** The spellings under which the same row may have been saved, as a stored fingerprint holds the name that was sent. */
    private IntStream otherNames(Delivery delivery) {
        if (!state.versions.has(RuleChange.DELIVERIES_JUDGED_AGAIN)) {
            return IntStream.empty();
        }
        InstrumentNames instruments = names.instruments();
        return IntStream.of(instruments.idAt(delivery.option(), delivery.timeNs()), instruments.id(delivery.option()))
                .filter(state.instruments::isListed)
                .flatMap(option -> IntStream.concat(
                        instruments.spellingsOf(option).stream().mapToInt(Integer::intValue),
                        IntStream.of(instruments.spellings().id(instruments.nameAt(option, delivery.timeNs())))));
    }

    /** Takes back those whose facts have changed, and places them again. Says whether there were any. */
    public boolean judgeAgain() {
        List<Outdated> outdated = state.delivered.takeOutdated();
        for (Outdated each : outdated) {
            Booked booked = each.booked();
            Delivery delivery = booked.delivery();
            post(
                    delivery,
                    booked.option(),
                    delivery.contracts().millionths(),
                    booked.trade().opposite(),
                    false);
            if (each.mayLackContracts()
                    || names.instruments().idAt(delivery.option(), delivery.timeNs()) != booked.option()) {
                place(booked.position(), delivery);
            } else {
                bookUnless(need(booked.position(), delivery), booked.position(), delivery);
            }
        }
        return !outdated.isEmpty();
    }

    public void place(long position, Delivery delivery) {
        Need need = need(position, delivery);
        if (need == null && isChecked()) {
            need = Need.holding(names.accounts().id(delivery.account()));
        }
        bookUnless(need, position, delivery);
    }

    /** One that has been booked or dismissed since it was found to be held is passed over. */
    public void book(HeldDeliveries held, Verdicts verdicts) {
        for (int i = 0; i < held.inputCount(); i++) {
            state.progress.nextInput();
            long position = held.positions().get(i);
            Delivery delivery = state.suspense.releaseDelivery(position);
            if (delivery == null) {
                verdicts.set(i, Verdict.DUPLICATE, Names.UNKNOWN);
            } else {
                bookUnless(need(position, delivery), position, delivery);
                verdicts.set(i, Verdict.SAVED, names.accounts().id(delivery.account()));
            }
        }
    }

    private boolean isLetPast(int account, long position) {
        List<Long> positions = state.lateDeliveries.get(account);
        return positions != null && positions.contains(position);
    }

    private boolean isChecked() {
        return state.versions.active().has(RuleChange.CHECKED_DELIVERIES);
    }

    private void bookUnless(@Nullable Need need, long position, Delivery delivery) {
        if (need != null) {
            state.suspense.add(position, delivery, need);
            return;
        }
        int account = names.accounts().id(delivery.account());
        int option = names.instruments().idAt(delivery.option(), delivery.timeNs());
        UnderlyingTrade delivered = underlyingTrade(delivery, option);
        // One that was let past a cut-off is an amendment, so that the statement which lacked it does not take it out.
        boolean isLate = isLetPast(account, position);
        if (isLate) {
            state.cutOffs.pastChanged(account, state.progress.position());
        }
        post(delivery, option, -delivery.contracts().millionths(), delivered, isLate);
        state.delivered.add(new Booked(option, account, position, delivery, delivered));
    }

    private void post(Delivery delivery, int option, long millionths, UnderlyingTrade delivered, boolean isLate) {
        int account = names.accounts().id(delivery.account());
        int book = names.books().id(delivery.book());
        Leg leg = isLate ? trades::amend : trades::trade;
        state.delivered.deliver(() -> {
            leg.book(account, book, option, millionths, 0, delivery.timeNs());
            leg.book(
                    account,
                    book,
                    delivered.instrument(),
                    delivered.millionths(),
                    delivered.price(),
                    delivery.timeNs());
        });
        if (delivered.remainder().signum() != 0) {
            int currency = state.instruments.get(option).terms().currency();
            effects.cash(account, currency, delivered.remainder().negate());
            var paid = new DatedPostings.Paid(
                    account,
                    currency,
                    delivered.remainder().negate(),
                    delivery.timeNs(),
                    state.payments.kept(CashMovement.Purpose.TRANSFER));
            state.postings.add(isLate ? new DatedPostings.PaidLate(paid, state.postings.presentNs()) : paid);
        }
    }

    /** One that was saved before its instrument turned out not to suit it can only go on waiting. */
    private @Nullable Need need(long position, Delivery delivery) {
        int account = names.accounts().id(delivery.account());
        int option = names.instruments().idAt(delivery.option(), delivery.timeNs());
        if (!state.accounts.isDefined(account)
                || (state.cutOffs.coversTrade(account, delivery.timeNs()) && !isLetPast(account, position))) {
            return Need.account(account);
        } else if (!state.instruments.isListed(option) || state.unadjusted.holdsBack(option, delivery.timeNs())) {
            return Need.instrument(option);
        }
        try {
            int underlying = underlyingTrade(delivery, option).instrument();
            return trades.admits(underlying, delivery.timeNs()) ? null : Need.instrument(underlying);
        } catch (InvalidInputException _) {
            return Need.instrument(option);
        }
    }

    /** By the option's terms at the delivery's own time. It throws if they can't be delivered on. */
    private UnderlyingTrade underlyingTrade(Delivery delivery, int option) {
        Terms present = state.instruments.get(option).terms();
        Validator.delivery(delivery.option(), present.kind());
        Terms underlying = state.instruments.get(present.underlying()).terms();
        if (underlying.kind() == Kind.INDEX) {
            throw new InvalidInputException(delivery.option()
                    + " is on an index, which can't be delivered: settle it with an expiry, or close it with a fill");
        }
        if (underlying.currency() != present.currency() || underlying.kind().isOption()) {
            throw new InvalidInputException(
                    delivery.option() + " can't deliver its underlying, which is an option or in another currency");
        }
        Instrument terms = state.adjustments.of(option).termsAt(delivery.timeNs(), state.instruments.given(option));
        BigDecimal bought = terms.kind() == Kind.CALL
                ? delivery.contracts().toBigDecimal()
                : delivery.contracts().toBigDecimal().negate();
        BigDecimal cost =
                bought.multiply(terms.exactMultiplier().toBigDecimal()).multiply(Decimals.toBigDecimal(terms.strike()));
        BigDecimal perShare = underlying.multiplier().toBigDecimal();
        Quantity quantity = Quantity.of(
                "the quantity delivered",
                bought.multiply(Objects.requireNonNullElse(terms.deliverable(), terms.exactMultiplier())
                                .toBigDecimal())
                        .divide(perShare, Quantity.PLACES, RoundingMode.DOWN));
        BigDecimal units = quantity.toBigDecimal().multiply(perShare);
        long price = units.signum() == 0
                ? 0
                : Limits.price(
                        "the price of delivery",
                        Decimals.of(
                                "the price of delivery", cost.divide(units, Decimals.PLACES, RoundingMode.HALF_EVEN)));
        BigDecimal remainder = cost.subtract(units.multiply(Decimals.toBigDecimal(price)));
        if (units.signum() != 0 && remainder.abs().compareTo(units.abs().movePointLeft(Decimals.PLACES)) > 0) {
            throw new IllegalStateException(
                    "a delivery leaves " + remainder + ", which is more than rounding its price can");
        }
        return new UnderlyingTrade(
                state.arrivals.stockAt(option, delivery.timeNs()),
                quantity.millionths(),
                price,
                remainder.setScale(Decimals.PLACES, RoundingMode.HALF_EVEN));
    }
}
