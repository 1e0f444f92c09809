package org.shortfall.fix.reports;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.client.TradeColumns;
import org.shortfall.cluster.FixSession;
import org.shortfall.model.Charge;
import org.shortfall.model.Decimals;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Instrument;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Kind;
import org.shortfall.model.Quantity;
import org.shortfall.model.Side;
import org.shortfall.protocol.FillDetails;

/**
 * Reads messages from their bytes into columns, and makes no object for a usual one. It has no rules about events, sides,
 * instruments or kinds of charge. It asks the {@link ReportReader} about each {@linkplain SplitReport form and contract} that
 * it has not met, and keeps the result if both read the report's values alike. For one thread at a time.
 */
final class CachingReader {
    /** The cache misses of this many messages overlap. */
    private static final int AT_ONCE = 32;
    /** It holds about 600,000 options that are named by their terms. */
    private static final int MOST_CONTRACT_BYTES = 64 << 20;

    private static final int MOST_FORMS = 4096;
    private static final int BOOK_SLOTS = 256;

    /** @param value where its amount is among a {@link SplitReport}'s */
    private record Charged(int value, FillDetails.ChargeType type, boolean isPerUnit) {}

    /**
     * @param side null if it reports no trade
     * @param broker see {@link ReportReader#brokerOfLatest}
     */
    private record Form(@Nullable Side side, List<Charged> charges, String source, String broker) {}

    /** One of the messages in hand. */
    private static final class Row {
        final SplitReport fields = new SplitReport();
        boolean isSplit;
        /** Whether it has every value of a trade, with a time and a date that can be read. */
        boolean mayBeTrade;

        long timeNs;
        long tradeDay;
    }

    private final FixSession session;
    private final ReportReader general;
    private final Brokers brokers;

    private final SplitReport.Roles roles;
    private final TradeTimes times;
    private final Row[] rows = Stream.generate(Row::new).limit(AT_ONCE).toArray(Row[]::new);
    private final @Nullable String[] books = new String[BOOK_SLOTS];
    private final long[] amounts = new long[SplitReport.MOST_AMOUNTS];
    private final Slice found = new Slice();
    private final List<Form> forms = new ArrayList<>();
    /** To places in {@link #forms}. */
    private FieldsCache formNumbers = new FieldsCache();
    /** To instruments' names. */
    private FieldsCache contracts = new FieldsCache();

    /** The same keys to their multipliers, for the contracts that have been charged per unit. */
    private FieldsCache multipliers = new FieldsCache();

    private final Slice multiplier = new Slice();

    private long generalReads;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the reads.
    private long fetched;

    CachingReader(FixSession session, ReportReader general, Brokers brokers) {
        this.session = session;
        this.general = general;
        this.brokers = brokers;
        roles = new SplitReport.Roles(session);
        times = new TradeTimes(Heading.zoneOf(session), general.directory());
    }

    ReportReader general() {
        return general;
    }

    /** How many messages the general reader has been given. */
    long generalReads() {
        return generalReads;
    }

    /** @param withDetails the shards take TradeIDs and charges in columns */
    ReadBatch read(RawMessages messages, boolean withDetails) {
        ReadBatch batch = new ReadBatch(messages, general);
        for (int first = 0; first < messages.size(); first += AT_ONCE) {
            int count = Math.min(AT_ONCE, messages.size() - first);
            for (int i = 0; i < count; i++) {
                split(messages, first + i, rows[i]);
            }
            fetchContracts(count);
            for (int i = 0; i < count; i++) {
                if (!readFromCache(rows[i], first + i, withDetails, batch)) {
                    readInFull(rows[i], first + i, withDetails, batch);
                }
            }
        }
        return batch;
    }

    private void split(RawMessages messages, int index, Row row) {
        SplitReport fields = row.fields;
        row.isSplit = fields.split(messages.array(index), messages.start(index), messages.end(index), roles)
                && finishForm(fields);
        row.mayBeTrade = false;
        if (row.isSplit && fields.hasValuesOfTrade()) {
            row.timeNs = times.timeNs(fields.value(SplitReport.TIME));
            row.tradeDay = fields.has(SplitReport.DATE) ? times.day(fields.value(SplitReport.DATE)) : times.day();
            row.mayBeTrade = row.timeNs >= 0 && row.tradeDay >= 0;
            fields.contract.finish((long) times.span() << Integer.SIZE | row.tradeDay);
        }
    }

    /** A charge of nothing is none, so a form includes which amounts are zero. Returns false if one can't be read here. */
    private static boolean finishForm(SplitReport fields) {
        long charged = 0;
        for (int i = 0; fields.hasAmounts() && i < SplitReport.MOST_AMOUNTS; i++) {
            long amount = fields.has(SplitReport.COMMISSION + i) ? statedAmount(fields, SplitReport.COMMISSION + i) : 0;
            if (amount == Long.MIN_VALUE) {
                return false;
            }
            charged |= amount == 0 ? 0 : 1L << i;
        }
        fields.form.finish(charged);
        return true;
    }

    /** The least long if it can't be read here. A rebate is negative. */
    private static long statedAmount(SplitReport fields, int value) {
        Slice text = fields.value(value);
        int sign = text.bytes()[text.from()] == '-' ? 1 : 0;
        long amount = text.set(text.bytes(), text.from() + sign, text.from() + text.length())
                .scaled(Decimals.PLACES);
        return amount < 0 ? Long.MIN_VALUE : sign == 0 ? amount : -amount;
    }

    /** The least long if it is per unit, and the product may need rounding or be too large. */
    private static long amountOf(SplitReport fields, Charged charge, long size) {
        long stated = statedAmount(fields, charge.value);
        if (!charge.isPerUnit) {
            return stated;
        }
        boolean isExact =
                size % Quantity.ONE == 0 && Math.max(Math.abs(stated), size / Quantity.ONE) <= Integer.MAX_VALUE;
        return isExact ? stated * (size / Quantity.ONE) : Long.MIN_VALUE;
    }

    private void fetchContracts(int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += contracts.fetchSlot(rows[i].fields.contract);
        }
        for (int i = 0; i < count; i++) {
            sum += contracts.fetchEntry(rows[i].fields.contract);
        }
        fetched = sum;
    }

    /** Returns false, having added nothing, if the message needs the general reader. */
    private boolean readFromCache(Row row, int index, boolean withDetails, ReadBatch batch) {
        Form form = row.isSplit ? formOf(row) : null;
        if (form == null || form.side == null) {
            return form != null;
        }
        SplitReport fields = row.fields;
        if (!row.mayBeTrade || !contracts.find(fields.contract, found)) {
            return false;
        }
        long size = fields.value(SplitReport.SIZE).scaled(Quantity.PLACES);
        long price = fields.value(SplitReport.PRICE).scaled(Decimals.PLACES);
        Slice execId = fields.value(SplitReport.EXEC_ID);
        Slice account = fields.value(SplitReport.ACCOUNT);
        Slice order = fields.value(SplitReport.ORDER);
        String book = fields.has(SplitReport.BOOK) ? book(fields.value(SplitReport.BOOK)) : "";
        boolean hasDetails = fields.has(SplitReport.TRADE_ID) || !form.charges.isEmpty();
        if (size <= 0
                || price < 0
                || book == null
                || !execId.isPlainName()
                || !account.isPlainName()
                || !order.isPlainName()
                || order.length() > Heading.LONGEST_ORDER
                || order.is(Heading.NO_ORDER)
                || (hasDetails && !(withDetails && readDetails(fields, form, size, price)))) {
            return false;
        }
        TradeColumns columns = batch.rows();
        try {
            columns.addExecution(
                    form.source, row.tradeDay, execId, account, form.side, book, found, size, price, row.timeNs);
        } catch (InvalidInputException _) {
            return false;
        }
        columns.setOrder(order);
        if (!fields.has(SplitReport.DATE)) {
            columns.setDateInferred();
        }
        brokers.note(form.broker);
        if (hasDetails) {
            addDetails(fields, form, columns.size() - 1, columns.details());
        }
        batch.addedFill(index);
        return true;
    }

    private @Nullable Form formOf(Row row) {
        return formNumbers.find(row.fields.form, found) ? forms.get((int) found.scaled(0)) : null;
    }

    /** Follows the finding of the contract, and sets {@link #amounts}. Returns whether a row can carry the details. */
    private boolean readDetails(SplitReport fields, Form form, long size, long price) {
        for (int i = 0; i < form.charges.size(); i++) {
            Charged charge = form.charges.get(i);
            amounts[i] = amountOf(fields, charge, size);
            if (amounts[i] == Long.MIN_VALUE || (charge.isPerUnit && !isUsualRate(fields, charge, price))) {
                return false;
            }
        }
        if (!fields.has(SplitReport.TRADE_ID)) {
            return true;
        }
        Slice tradeId = fields.value(SplitReport.TRADE_ID);
        return tradeId.isPlainName() && PlainFill.aliasFits(tradeId.length(), found.length());
    }

    private boolean isUsualRate(SplitReport fields, Charged charge, long price) {
        return multipliers.find(fields.contract, multiplier)
                && ChargeRates.surelyAdmitsPerUnit(
                        statedAmount(fields, charge.value), multiplier.scaled(Decimals.PLACES), price);
    }

    private void addDetails(SplitReport fields, Form form, int row, FillDetails details) {
        if (fields.has(SplitReport.TRADE_ID)) {
            Slice tradeId = fields.value(SplitReport.TRADE_ID);
            details.setTradeId(row, tradeId.bytes(), tradeId.from(), tradeId.length());
        }
        for (int i = 0; i < form.charges.size(); i++) {
            details.addCharge(row, form.charges.get(i).type, amounts[i]);
        }
    }

    /** Null unless it is a plain name. */
    private @Nullable String book(Slice name) {
        int slot = name.textHash() & (BOOK_SLOTS - 1);
        String known = books[slot];
        if (known == null || !name.is(known)) {
            known = name.isPlainName() ? name.text() : null;
            books[slot] = known;
        }
        return known;
    }

    private void readInFull(Row row, int index, boolean withDetails, ReadBatch batch) {
        generalReads++;
        String text = batch.messages.get(index);
        Meaning meaning = general.translate(text);
        brokers.note(meaning.reportsNoTrade() ? "" : general.brokerOfLatest());
        PlainFill fill = PlainFill.in(meaning, session);
        if (meaning.reportsNoTrade()) {
            // Whether a report with amounts states its order's total depends on fields that are no part of a form.
            if (row.isSplit && !row.fields.hasAmounts()) {
                keepForm(row, new Form(null, List.of(), "", ""));
            }
        } else if (fill != null && (withDetails || !fill.hasDetails()) && fill.addTo(batch.rows())) {
            batch.addedFill(index);
            if (row.mayBeTrade && readsAlike(row, fill.execution())) {
                learn(row, fill, text);
            }
        } else {
            batch.addOther(index, meaning);
        }
    }

    /** Where no scale is set, a price is either left alone or divided by 100, and any but zero shows which. */
    private boolean readsAlike(Row row, Execution read) {
        return session.priceScale() == null
                && session.priceScales() == null
                && read.price() > 0
                && read.price() == row.fields.value(SplitReport.PRICE).scaled(Decimals.PLACES)
                && read.exactSize().millionths()
                        == row.fields.value(SplitReport.SIZE).scaled(Quantity.PLACES)
                && read.timeNs() == row.timeNs
                && read.id().tradeDate().toEpochDay() == row.tradeDay;
    }

    /** In a trade of currencies, a charge needs its own currency and the side may be reversed, so a form means something else. */
    private void learn(Row row, PlainFill fill, String text) {
        Execution read = fill.execution();
        Instrument defined = general.directory().at(read.timeNs()).find(read.instrument());
        if (defined != null && defined.kind() == Kind.FX) {
            return;
        }
        learnForm(row, fill, text);
        if (defined != null && PlainFill.isPlainName(read.instrument())) {
            learnContract(row, read.instrument());
            learnMultiplier(row, defined);
        }
    }

    private void learnForm(Row row, PlainFill fill, String text) {
        if (formOf(row) == null) {
            List<Charged> charges = chargesOf(row.fields, fill, text);
            if (charges != null) {
                ExecutionId id = fill.execution().id();
                keepForm(row, new Form(id.side(), charges, id.source(), general.brokerOfLatest()));
            }
        }
    }

    /** Null unless each amount is a charge of its own, either as it stands or per unit, and this report shows which. */
    private @Nullable List<Charged> chargesOf(SplitReport fields, PlainFill fill, String text) {
        int[] values = IntStream.range(SplitReport.COMMISSION, SplitReport.COMMISSION + SplitReport.MOST_AMOUNTS)
                .filter(value -> fields.has(value) && statedAmount(fields, value) != 0)
                .toArray();
        long size = fill.execution().exactSize().millionths();
        // With one unit the two readings are the same, and so they are with 100 if the amount is in pence.
        boolean isAmbiguous = size % Quantity.ONE != 0 || size == Quantity.ONE || size == 100 * Quantity.ONE;
        if (values.length != fill.charges().size() || (values.length > 0 && (isAmbiguous || hasPercentage(text)))) {
            return null;
        }
        List<Charged> charges = new ArrayList<>();
        for (int i = 0; i < values.length; i++) {
            Charge read = fill.charges().get(i);
            for (boolean isPerUnit : List.of(false, true)) {
                Charged charge = new Charged(values[i], PlainFill.typeOf(read), isPerUnit);
                if (charge.type.of(amountOf(fields, charge, size)).equals(read)) {
                    charges.add(charge);
                }
            }
        }
        return charges.size() == values.length ? charges : null;
    }

    private boolean hasPercentage(String text) {
        Tags tags = Tags.parse(text);
        return ChargeFields.dependOnContract(new Heading(session, Heading.Form.EXECUTION_REPORT, tags, tags));
    }

    private void keepForm(Row row, Form form) {
        if (forms.size() == MOST_FORMS) {
            forms.clear();
            formNumbers = new FieldsCache();
        }
        formNumbers.put(row.fields.form, Integer.toString(forms.size()).getBytes(UTF_8));
        forms.add(form);
    }

    private void learnContract(Row row, String instrument) {
        if (!contracts.find(row.fields.contract, found)) {
            if (contracts.sizeBytes() > MOST_CONTRACT_BYTES) {
                contracts = new FieldsCache();
                multipliers = new FieldsCache();
            }
            contracts.put(row.fields.contract, instrument.getBytes(UTF_8));
            general.contracts().forgetLatest();
        }
    }

    private void learnMultiplier(Row row, Instrument defined) {
        Form form = formOf(row);
        if (form != null
                && form.charges.stream().anyMatch(Charged::isPerUnit)
                && !multipliers.find(row.fields.contract, multiplier)) {
            String text = defined.exactMultiplier().toBigDecimal().toPlainString();
            multipliers.put(row.fields.contract, text.getBytes(UTF_8));
        }
    }
}
