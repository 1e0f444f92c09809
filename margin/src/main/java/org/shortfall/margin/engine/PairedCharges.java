package org.shortfall.margin.engine;

import static java.lang.Math.addExact;
import static java.lang.Math.multiplyExact;
import static org.shortfall.margin.engine.Nets.MOST_CHARGE;
import static org.shortfall.margin.engine.Quantities.quantityIn;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.shortfall.margin.rules.Maintenance;
import org.shortfall.margin.rules.Pairing;
import org.shortfall.margin.rules.Reference;
import org.shortfall.margin.rules.Rules;
import org.shortfall.margin.rules.Strategy;
import org.shortfall.margin.rules.Strategy.Shape;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Kind;
import org.shortfall.model.Rates;
import org.shortfall.model.RuleChange;

/**
 * Writes down the strategies of a {@linkplain PairedNets paired net} as a run of longs that holds no price, and adds such a run
 * up at the latest marks. A strategy needs its {@link Maintenance} plus its options' value. {@link Positions} has already counted
 * that value, and the charge of the stock alone.
 *
 * <p>An option in a run is two longs: a <i>word</i>, which is a number of units, a code and the instrument, and its <i>contract</i>,
 * which is its strike above the flags below. A charge is one option or two.
 */
final class PairedCharges implements Pairing.Listener {
    // The code of a charge's first word.
    /**
     * Leads a run, and has no option. Its other three longs are an amount, and the least and the most that the underlying's mark may
     * be while that stands. Most spreads rest at their greatest loss, and most covered options at nothing.
     */
    private static final int RESTING = 0;

    private static final int NAKED = 1;
    private static final int LOAN = 2;
    /** A long option's value, which a house multiplier spares. */
    private static final int PAID_FOR = 3;
    /** A short option, and then its long one. */
    private static final int COVER = 4;
    /** A cover that ends its spread. A fifth long is the spread's greatest loss. */
    private static final int LAST_COVER = 5;
    /** Plus the ordinal of a shape. Its call comes first, and then its put, whose word has its shares. */
    private static final int COMBINATION = 6;

    /** Leads the run of an account that has a house multiplier, and has no option. */
    private static final int HAS_EXEMPT = 14;

    /** A run's form is the code of its first charge. Runs of several charges that move have the last. */
    static final int FORMS = 16;

    static final int RESTING_FORM = RESTING;

    private static final int RESTING_LENGTH = 4;
    /** A charge rests only if the underlying can move by one part in so many, or else it would be paired again at every bounce. */
    private static final int LEAST_ROOM = 100;
    /** A spread of calls rests if it would after a fall of one part in so many. */
    private static final int FALL = 5;

    /** The code of a leg that only the {@link Reference} can charge. */
    private static final int UNFIT = 1;

    // The flags of a contract.
    private static final int CALL = 1;
    /** It delivers other than its multiplier. Only such an option's terms are read, which is a wait for memory. */
    private static final int ADJUSTED = 2;
    /** It is long, and has loan value. */
    private static final int HAS_LOAN = 4;

    private static final int STRIKE_SHIFT = 3;

    private static final int INSTRUMENT_BITS = 24;
    private static final int MOST_LENGTH = 1 << 26;
    private static final Shape[] SHAPES = Shape.values();

    // From the last addUp.
    long charge;
    /** The part of the requirement that a house multiplier spares, or zero if the account has none. */
    long exempt;
    /** One if those depend on any option's value, and otherwise zero. */
    long valuesRead;

    private final ByInstrument index;
    private final Instruments instruments;
    private final Pairing pairing = new Pairing();

    // The run that is being written.
    private long[] run = new long[16];
    private int start;
    private int length;
    private int form;
    private boolean hasExempt;
    private long mark;
    private Rates rates = Rates.DEFAULT;
    private long resting;
    private long restsFrom;
    private long restsTo;
    /** No sum of losses is larger in size. */
    private double reach;

    // Its spread that has not ended: where that starts, its greatest loss, and the least that its covers can need
    // apart.
    private int spreadStart;
    private long spreadLoss;
    private long leastApart;
    private boolean mayRest;
    private boolean hasCalls;

    // By option.
    /** Its instrument, above its leg's index. */
    private long[] options = new long[8];

    private long[] contracts = new long[8];
    /** The units that no strategy has taken, negative if short. */
    private long[] lone = new long[8];

    /** What all the options on an underlying share at one mark. The last two are what a share is charged alone. */
    record Quote(Terms terms, Rules.Underlying forOptions, long longRate, long longShare, long shortShare) {}

    PairedCharges(ByInstrument index) {
        this.index = index;
        instruments = index.instruments();
    }

    static long leg(int instrument, long units, boolean fits) {
        return word(units, fits ? 0 : UNFIT, instrument);
    }

    static int instrumentIn(long word) {
        return (int) word & ((1 << INSTRUMENT_BITS) - 1);
    }

    private static int codeIn(long word) {
        return Quantities.ownerIn(word) >>> INSTRUMENT_BITS;
    }

    private static long word(long units, int code, int instrument) {
        return Quantities.pack(code << INSTRUMENT_BITS | instrument, units);
    }

    /** Pairs these legs. Returns false, and leaves the run empty, if their charges do not fit in longs. */
    boolean write(long[] legs, int from, int to, boolean withExempt, Quote underlying) {
        start = RESTING_LENGTH;
        length = start;
        form = RESTING_FORM;
        if (options.length < to - from) {
            options = new long[2 * (to - from)];
            contracts = new long[options.length];
            lone = new long[options.length];
        }
        long shares = 0;
        int count = 0;
        for (int at = from; at < to; at++) {
            if (codeIn(legs[at]) == UNFIT) {
                return false;
            } else if (instruments.terms(instrumentIn(legs[at])).kind().isOption()) {
                options[count++] = (long) instrumentIn(legs[at]) << Integer.SIZE | at;
            } else {
                shares = quantityIn(legs[at]);
            }
        }
        Arrays.sort(options, 0, count);
        hasExempt = withExempt;
        mark = underlying.forOptions.mark();
        rates = underlying.terms.rates();
        resting = 0;
        restsFrom = Long.MIN_VALUE;
        restsTo = Long.MAX_VALUE;
        reach = 0;
        spreadStart = -1;
        if (hasExempt) {
            add(word(0, HAS_EXEMPT, 0), 0);
        }
        pairing.start();
        for (int option = 0; option < count; option++) {
            addLeg(option, quantityIn(legs[(int) options[option]]));
        }
        if (instruments.has(RuleChange.STRATEGIES)) {
            pairing.pair(shares, instruments.today(), instruments.version(), this);
        }
        for (int option = 0; option < count; option++) {
            if (lone[option] < 0 || (lone[option] > 0 && (contracts[option] & HAS_LOAN) != 0)) {
                noteForm(lone[option] < 0 ? NAKED : LOAN);
                addOption(Math.abs(lone[option]), lone[option] < 0 ? NAKED : LOAN, option);
            }
        }
        if (reach >= MOST_CHARGE || length >= MOST_LENGTH) {
            length = start;
            return false;
        } else if (resting != 0 || restsFrom != Long.MIN_VALUE || restsTo != Long.MAX_VALUE) {
            start = 0;
            run[0] = word(0, RESTING, 0);
            run[1] = resting;
            run[2] = restsFrom;
            run[3] = restsTo;
        }
        return true;
    }

    /** The least mark of the underlying at which this run holds. */
    static long holdsFrom(long[] run, int from, int to) {
        return from < to && codeIn(run[from]) == RESTING ? run[from + 2] : Long.MIN_VALUE;
    }

    static long holdsTo(long[] run, int from, int to) {
        return from < to && codeIn(run[from]) == RESTING ? run[from + 3] : Long.MAX_VALUE;
    }

    private void addLeg(int option, long units) {
        Terms terms = instruments.terms(idOf(option));
        boolean hasLoan = units > 0 && Maintenance.hasLoanValue(terms, instruments.loanHorizon());
        contracts[option] = terms.strike() << STRIKE_SHIFT
                | (hasLoan ? HAS_LOAN : 0)
                | (terms.deliverable() != null ? ADJUSTED : 0)
                | (terms.kind() == Kind.CALL ? CALL : 0);
        lone[option] = units;
        pairing.add(terms, units);
        if (hasExempt && units > 0) {
            noteForm(PAID_FOR);
            addOption(units, PAID_FOR, option);
        }
    }

    int length() {
        return length - start;
    }

    int form() {
        return form;
    }

    void copyTo(long[] net, int at) {
        System.arraycopy(run, start, net, at, length());
    }

    /** An option that the shape lacks is given as the one that it has. */
    @Override
    @SuppressWarnings("EnumOrdinal") // Runs are never stored.
    public void combination(Shape shape, long units, long shares, int call, int put) {
        int first = call == Strategy.NO_LEG ? put : call;
        int second = put == Strategy.NO_LEG ? call : put;
        lone[first] -= shape.callSign * units;
        lone[second] -= shape.putSign * units;
        long strike = contracts[first] >> STRIKE_SHIFT;
        long room = hasExempt || (contracts[first] & ADJUSTED) != 0 ? Long.MAX_VALUE : Math.abs(mark) / LEAST_ROOM;
        // Out of the money, a covered option needs no more than its stock does alone.
        if (shape == Shape.COVERED_CALL && strike - mark >= room) {
            restsTo = Math.min(restsTo, strike);
            return;
        } else if (shape == Shape.COVERED_PUT && mark - strike >= room) {
            restsFrom = Math.max(restsFrom, strike);
            return;
        }
        noteForm(COMBINATION + shape.ordinal());
        addOption(units, COMBINATION + shape.ordinal(), first);
        addOption(Math.abs(shares), 0, second);
    }

    @Override
    public void cover(long units, int shortLeg, int longLeg, long width, long lossAtWorst) {
        if (spreadStart < 0) {
            spreadStart = length;
            spreadLoss = 0;
            leastApart = 0;
            mayRest = !hasExempt;
            hasCalls = false;
        }
        lone[shortLeg] += units;
        lone[longLeg] -= units;
        reach += (double) units * Math.max(width, Math.abs(lossAtWorst));
        spreadLoss += units * lossAtWorst;
        long sold = contracts[shortLeg];
        long least = (sold & ADJUSTED) != 0
                ? 0
                : Rules.leastOnShort(rates, (sold & CALL) != 0 ? fallen() : sold >> STRIKE_SHIFT);
        leastApart += units * Maintenance.ofCover(width, least, 0);
        mayRest &= (contracts[longLeg] & HAS_LOAN) == 0;
        hasCalls |= (sold & CALL) != 0 && width > 0;
        addOption(units, COVER, shortLeg);
        addOption(0, 0, longLeg);
    }

    @Override
    public void spread(long worstPrice) {
        if (mayRest && spreadLoss <= leastApart) {
            resting += spreadLoss;
            restsFrom = hasCalls ? Math.max(restsFrom, fallen()) : restsFrom;
            length = spreadStart;
        } else {
            noteForm(length - spreadStart == 4 ? LAST_COVER : COVER);
            run[length - 4] += word(0, LAST_COVER - COVER, 0);
            add(spreadLoss, 0);
            length--;
        }
        spreadStart = -1;
    }

    private long fallen() {
        return mark - Math.abs(mark) / FALL;
    }

    private void noteForm(int code) {
        form = hasExempt ? HAS_EXEMPT : form == RESTING_FORM ? code : FORMS - 1;
    }

    private int idOf(int option) {
        return (int) (options[option] >>> Integer.SIZE);
    }

    private void addOption(long units, int code, int option) {
        add(word(units, code, idOf(option)), contracts[option]);
    }

    private void add(long one, long other) {
        if (length + 2 > run.length) {
            run = Arrays.copyOf(run, 2 * run.length);
        }
        run[length++] = one;
        run[length++] = other;
    }

    Quote quote(int underlying) {
        Terms terms = instruments.terms(underlying);
        long mark = instruments.mark(underlying);
        boolean isStock = terms.kind() == Kind.STOCK;
        return new Quote(
                terms,
                new Rules.Underlying(mark, terms.rates()),
                terms.rates().longRate(),
                isStock ? Rules.longCharge(terms, mark) : 0,
                isStock ? Rules.shortCharge(terms, mark) : 0);
    }

    /** Those of the underlyings, counted from the first, whose bits are set. */
    @Nullable
    Quote[] quotes(int first, long wanted) {
        long read = 0;
        for (long left = wanted; left != 0; left &= left - 1) {
            read += instruments.touch(first + Long.numberOfTrailingZeros(left));
        }
        index.families().touched = read;
        @Nullable Quote[] quotes = new Quote[Long.SIZE];
        for (long left = wanted; left != 0; left &= left - 1) {
            quotes[Long.numberOfTrailingZeros(left)] = quote(first + Long.numberOfTrailingZeros(left));
        }
        return quotes;
    }

    /** Sets {@link #charge} and the fields after it. Returns false if they do not fit. */
    boolean addUp(long[] charges, int from, int to, Quote underlying) {
        valuesRead = 0;
        long total = 0;
        long spared = 0;
        boolean spares = false;
        // Of the spread that is being read: what its covers need each by itself, and its short options' value.
        long apart = 0;
        long sold = 0;
        try {
            for (int at = from; at < to; at += 2) {
                long word = charges[at];
                long units = quantityIn(word);
                int code = codeIn(word);
                if (code == HAS_EXEMPT) {
                    spares = true;
                } else if (code >= COMBINATION) {
                    Shape shape = SHAPES[code - COMBINATION];
                    long share = Maintenance.isStockLong(shape) ? underlying.longShare : underlying.shortShare;
                    long each = ofCombination(shape, charges, at, share, underlying);
                    at += 2;
                    total = addExact(total, multiplyExact(units, each));
                    total = addExact(total, multiplyExact(quantityIn(charges[at]), -share));
                    if (spares) {
                        long shorts = (shape.callSign < 0 ? valueOf(word) : 0)
                                + (shape.putSign < 0 ? valueOf(charges[at]) : 0);
                        spared = addExact(spared, multiplyExact(units, Math.min(0, each - shorts)));
                    }
                } else if (code >= COVER) {
                    apart = addExact(apart, multiplyExact(units, ofCover(charges, at, underlying)));
                    sold = spares ? addExact(sold, multiplyExact(units, valueOf(word))) : 0;
                    at += 2;
                    if (code == LAST_COVER) {
                        long spread = Math.min(charges[++at + 1], apart);
                        total = addExact(total, spread);
                        spared = addExact(spared, Math.min(0, addExact(spread, -sold)));
                        apart = 0;
                        sold = 0;
                    }
                } else if (code == NAKED) {
                    total = addExact(total, multiplyExact(units, valueOf(word) + shortCharge(charges, at, underlying)));
                } else if (code == RESTING) {
                    total = charges[at + 1];
                    at += 2;
                } else {
                    long amount =
                            multiplyExact(units, code == LOAN ? Maintenance.ofLoan(valueOf(word)) : valueOf(word));
                    total = addExact(total, code == LOAN ? amount : 0);
                    spared = addExact(spared, amount);
                }
            }
        } catch (ArithmeticException tooLarge) {
            return false;
        }
        charge = total;
        exempt = spares ? spared : 0;
        return -MOST_CHARGE < Math.min(total, spared) && Math.max(total, spared) < MOST_CHARGE;
    }

    /** The options' values count only in a limit that is seldom near, and are read only if it could be reached. */
    private long ofCover(long[] charges, int at, Quote underlying) {
        long sold = charges[at + 1];
        long bought = charges[at + 3];
        long width = Math.max(0, (2 * (sold & CALL) - 1) * ((bought >> STRIKE_SHIFT) - (sold >> STRIKE_SHIFT)));
        long shortCharge = shortCharge(charges, at, underlying);
        return (bought & HAS_LOAN) == 0 && width <= shortCharge
                ? width
                : Maintenance.ofCover(width, valueOf(charges[at]) + shortCharge, loanOn(charges, at + 2));
    }

    /** The same goes for any shape but a straddle. */
    private long ofCombination(Shape shape, long[] charges, int at, long share, Quote underlying) {
        long call = charges[at + 1];
        long put = charges[at + 3];
        long callCharge = shape.callSign < 0 ? shortCharge(charges, at, underlying) : 0;
        long putCharge = shape.putSign < 0 ? shortCharge(charges, at + 2, underlying) : 0;
        if (shape == Shape.STRADDLE) {
            long callValue = valueOf(charges[at]);
            long putValue = valueOf(charges[at + 2]);
            return Maintenance.ofStraddle(callValue + callCharge, callValue, putValue + putCharge, putValue);
        }
        long stock = underlying.forOptions.mark();
        long stockAlone = share;
        if ((call & ADJUSTED) != 0) {
            Terms option = instruments.terms(instrumentIn(charges[at]));
            stock = Rules.delivered(option, stock);
            stockAlone = Rules.forDeliverable(option, share);
        }
        long paired = Maintenance.withStock(
                shape, stock, stockAlone, underlying.longRate, call >> STRIKE_SHIFT, put >> STRIKE_SHIFT);
        long unpaired = stockAlone + callCharge + putCharge;
        if (((call | put) & HAS_LOAN) == 0 && paired <= unpaired) {
            return paired;
        }
        return Math.min(
                paired, unpaired + inValues(shape.callSign, charges, at) + inValues(shape.putSign, charges, at + 2));
    }

    /** The part of a leg's maintenance alone that depends on its value. */
    private long inValues(int sign, long[] charges, int at) {
        return sign < 0 ? valueOf(charges[at]) : sign * loanOn(charges, at);
    }

    private long loanOn(long[] charges, int at) {
        return (charges[at + 1] & HAS_LOAN) == 0 ? 0 : Maintenance.ofLoan(valueOf(charges[at]));
    }

    private long shortCharge(long[] charges, int at, Quote underlying) {
        long contract = charges[at + 1];
        return (contract & ADJUSTED) == 0
                ? underlying.forOptions.shortOptionCharge(contract & CALL, contract >> STRIKE_SHIFT)
                : ofAdjusted(charges[at], underlying);
    }

    private long ofAdjusted(long word, Quote underlying) {
        Terms option = instruments.terms(instrumentIn(word));
        return Rules.shortOptionCharge(option, underlying.terms.rates(), underlying.forOptions.mark());
    }

    private long valueOf(long word) {
        valuesRead = 1;
        return Rules.longOptionCharge(index.value(instrumentIn(word)));
    }
}
