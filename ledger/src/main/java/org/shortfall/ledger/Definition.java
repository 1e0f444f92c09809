package org.shortfall.ledger;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.shortfall.margin.Terms;
import org.shortfall.model.Gains;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Rates;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/**
 * All of an instrument but its mark: as the user gave it, with its names resolved, and its scenario vector if it has
 * one. It is stored by hand, as a wide book has a million of them in every snapshot.
 */
record Definition(
        Instrument given,
        Terms terms,
        List<Long> scenarios,
        @Nullable StandIn standIn) {
    /** The stored code of a kind is its place here. */
    private static final Kind[] KINDS = {Kind.STOCK, Kind.BOND, Kind.FUTURE, Kind.CALL, Kind.PUT, Kind.FX};

    private static final List<Kind> KIND_CODES = List.of(KINDS);

    /** Resolves names that have all been interned. */
    static Definition of(Instrument given, List<Long> scenarios, Names instruments, Names feeds) {
        String underlying = given.underlying();
        Terms terms = Terms.of(
                given,
                underlying == null ? Terms.NO_UNDERLYING : instruments.id(underlying),
                given.currency().equals(Instrument.BASE_CURRENCY) ? Terms.USD : instruments.id(given.currency()),
                feeds.id(given.feed()));
        return new Definition(sharing(given, terms, instruments, feeds), terms, scenarios, null);
    }

    /** An equal instrument, made of the names and rates that are kept anyway. A decoded one has its own copy of each. */
    private static Instrument sharing(Instrument given, Terms terms, Names instruments, Names feeds) {
        String underlying = given.underlying();
        return new Instrument(
                instruments.name(instruments.id(given.instrument())),
                given.kind(),
                given.price(),
                given.multiplier(),
                underlying == null ? null : instruments.name(instruments.id(underlying)),
                given.strike(),
                given.expiry(),
                given.contractMargin(),
                terms.rates(),
                given.liquidQuantity(),
                terms.currency() == Terms.USD ? Instrument.BASE_CURRENCY : instruments.name(terms.currency()),
                feeds.name(terms.feed()));
    }

    /** A stand-in follows from {@link Adjustments}, so it is not stored here. */
    Definition withStandIn(@Nullable StandIn mark) {
        return new Definition(given, terms, scenarios, mark);
    }

    Listing listing(int id, long mark, long markTimeNs) {
        return new Listing(id, given, terms.feed(), mark, markTimeNs);
    }

    void writeTo(ByteWriter out, Names instruments) {
        String underlying = given.underlying();
        LocalDate expiry = given.expiry();
        out.u8(KIND_CODES.indexOf(given.kind())).signed(given.price()).varint(given.multiplier());
        out.signed(underlying == null || given.kind().isOption() ? terms.underlying() : instruments.id(underlying));
        out.varint(given.strike()).bool(expiry != null);
        if (expiry != null) {
            out.signed(expiry.toEpochDay());
        }
        out.varint(given.contractMargin());
        writeRates(given.rates(), out);
        out.varint(Instrument.ALWAYS_LIQUID - given.liquidQuantity());
        out.signed(terms.currency()).varint(terms.feed()).varint(scenarios.size());
        scenarios.forEach(out::signed);
    }

    static Definition read(int id, ByteReader in, Names instruments, Names feeds) {
        Instrument given = new Instrument(
                instruments.name(id),
                in.choice("an instrument's kind", KINDS),
                in.signed(),
                in.varint(),
                readName(in, instruments).orElse(null),
                in.varint(),
                in.bool() ? LocalDate.ofEpochDay(in.signed()) : null,
                in.varint(),
                readRates(in),
                Instrument.ALWAYS_LIQUID - in.varint(),
                readName(in, instruments).orElse(Instrument.BASE_CURRENCY),
                feeds.name((int) in.varint()));
        List<Long> scenarios = new ArrayList<>();
        for (long count = in.varint(); count > 0; count--) {
            scenarios.add(in.signed());
        }
        return of(given, Gains.copyOf(scenarios), instruments, feeds);
    }

    private static Optional<String> readName(ByteReader in, Names instruments) {
        int id = (int) in.signed();
        return id < 0 ? Optional.empty() : Optional.of(instruments.name(id));
    }

    private static void writeRates(Rates rates, ByteWriter out) {
        boolean usual = rates.equals(Rates.DEFAULT);
        out.bool(usual);
        if (!usual) {
            out.varint(rates.longRate()).varint(rates.shortRate()).varint(rates.optionRate());
            out.varint(rates.moveDown()).varint(rates.moveUp()).varint(rates.addonRate());
        }
    }

    private static Rates readRates(ByteReader in) {
        return in.bool()
                ? Rates.DEFAULT
                : new Rates(in.varint(), in.varint(), in.varint(), in.varint(), in.varint(), in.varint());
    }
}
