package org.shortfall.model.naming;

import java.time.LocalDate;
import java.time.YearMonth;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Instrument;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Kind;

/** Names a future. Names count for more than dates here: crude oil for March expires in February. */
record FutureSearch(Description wanted, Directory directory) {
    /** Brent expires two months before its month, and a three-month rate three months after. */
    private static final int MOST_MONTHS_APART = 3;

    /** A day that is stated beside the contract's month may be that of delivery, or of the first notice. */
    private static final int MOST_DAYS_TO_DELIVERY = 45;

    /** Sources differ over the last trade and the final settlement, but weekly contracts are further apart. */
    private static final int MOST_DAYS_APART = 5;

    String name() {
        Instrument named = directory.find(wanted.name());
        Maturity maturity = wanted.maturity();
        if (maturity == null) {
            return withoutMaturity(named);
        }
        if (named == null ? isOwnName(maturity) : isOwnDefinition(named, maturity)) {
            return wanted.name();
        }
        if (named != null && named.kind() == Kind.FUTURE && Symbols.couldNameAFuture(wanted.name())) {
            throw wanted.contradicts(named);
        }
        return byTerms(maturity);
    }

    private String withoutMaturity(@Nullable Instrument named) {
        if (named != null && named.kind() != Kind.FUTURE) {
            throw wanted.contradicts(named);
        }
        if (named == null && !wanted.isCoded() && !Symbols.couldNameAFuture(wanted.name())) {
            throw new InvalidInputException("the " + wanted + " has no maturity, and is not defined by that name");
        }
        return wanted.name();
    }

    private boolean isOwnName(Maturity maturity) {
        return wanted.isCoded()
                || (maturity.month() == null
                        ? Symbols.rootOfFuture(wanted.name()) != null
                        : Symbols.isOfMonth(wanted.name(), maturity.month()));
    }

    private boolean isOwnDefinition(Instrument named, Maturity maturity) {
        if (named.kind() != Kind.FUTURE) {
            return false;
        }
        if (expiresOn(named, maturity)) {
            return true;
        }
        if (Symbols.rootOfFuture(wanted.name()) != null && maturity.month() != null) {
            return Symbols.isOfMonth(wanted.name(), maturity.month()) && expiresNear(named, maturity);
        }
        if (isInItsMonth(named, maturity)) {
            return true;
        }
        if (wanted.isCoded()) {
            return expiresNear(named, maturity);
        }
        return Symbols.couldNameAFuture(wanted.name()) && expiresNear(named, maturity) && isOfItsMonth(named, maturity);
    }

    /** A day in the month that the name gives may be that of delivery, or its first, unless another contract ends on it. */
    private boolean isInItsMonth(Instrument named, Maturity maturity) {
        return maturity.month() == null
                && Symbols.isOfMonth(named.instrument(), maturity.nearestMonth())
                && directory.contracts(0).stream()
                        .noneMatch(it -> expiresOn(it, maturity)
                                && Symbols.rootOf(it.instrument()).equals(Symbols.rootOf(named.instrument())));
    }

    /** A name that has no month in it may be a broker's for every month, so then only the expiry can tell. */
    private boolean isOfItsMonth(Instrument named, Maturity maturity) {
        YearMonth month = maturity.month();
        if (month == null
                || Symbols.isOfMonth(wanted.name(), month)
                || Symbols.endsWithDigitsOf(wanted.name(), month)) {
            return true;
        }
        return named.expiry() == null
                ? IntStream.rangeClosed(-24, 24)
                        .noneMatch(other -> Symbols.isOfMonth(wanted.name(), month.plusMonths(other)))
                : YearMonth.from(named.expiry()).equals(month);
    }

    /** A date says nothing certain of the contract's month, nor a month of its date. */
    private String byTerms(Maturity maturity) {
        String dated = maturity.date() == null
                ? null
                : Matches.only(
                        wanted, directory.contracts(0).stream().filter(it -> hasRoot(it) && expiresOn(it, maturity)));
        YearMonth month = maturity.month();
        if (dated != null) {
            if (month != null
                    && !maturity.mayBeMonthOfExpiry()
                    && Symbols.rootOfFuture(dated) != null
                    && !Symbols.isOfMonth(dated, month)) {
                throw new InvalidInputException(
                        "%s expires on %s, but is not the contract of %s".formatted(dated, maturity, month));
            }
            return dated;
        }
        if (month == null) {
            throw new InvalidInputException("no %s future is defined to expire on %s, and no contract month is stated"
                    .formatted(wanted.root(), maturity));
        }
        String ofMonth = byMonth(month, maturity);
        if (maturity.mayBeMonthOfExpiry() && !expiresAbout(directory.find(ofMonth), maturity)) {
            throw new InvalidInputException(
                    "no %s future is defined with an expiry of %s, and %s may be the month of that day or of the contract"
                            .formatted(wanted.root(), maturity, month));
        }
        return ofMonth;
    }

    private static boolean expiresAbout(@Nullable Instrument future, Maturity maturity) {
        return future != null
                && future.expiry() != null
                && expiresNear(future, Maturity.on(Objects.requireNonNull(maturity.date())));
    }

    private String byMonth(YearMonth month, Maturity maturity) {
        String usual = Symbols.future(wanted.root(), month, 1);
        String longer = Symbols.future(wanted.root(), month, 2);
        Instrument byUsual = directory.find(usual);
        Instrument byLonger = directory.find(longer);
        if (fits(byLonger, maturity) || fits(byUsual, maturity)) {
            return fits(byLonger, maturity) ? longer : usual;
        }
        String matched = Matches.only(
                wanted,
                directory.contracts(0).stream()
                        .filter(it ->
                                hasRoot(it) && Symbols.isOfMonth(it.instrument(), month) && expiresNear(it, maturity)));
        if (matched != null) {
            return matched;
        }
        if (byUsual != null && byLonger != null) {
            throw wanted.contradicts(byLonger);
        }
        // The usual name may be taken by the contract of another decade.
        return byUsual == null ? usual : longer;
    }

    private boolean hasRoot(Instrument future) {
        return wanted.root().equals(Symbols.rootOfFuture(future.instrument()))
                || wanted.root().equals(future.underlying())
                || wanted.name().equals(future.underlying())
                || Matches.beginsWith(future.instrument(), wanted.root());
    }

    private static boolean fits(@Nullable Instrument found, Maturity maturity) {
        return found != null && found.kind() == Kind.FUTURE && expiresNear(found, maturity);
    }

    private static boolean expiresOn(@Nullable Instrument future, Maturity maturity) {
        return future != null && future.expiry() != null && future.expiry().equals(maturity.date());
    }

    private static boolean expiresNear(Instrument future, Maturity maturity) {
        LocalDate expiry = future.expiry();
        if (expiry != null && maturity.date() != null) {
            return Math.abs(expiry.until(maturity.date(), ChronoUnit.DAYS))
                    <= (maturity.month() == null ? MOST_DAYS_APART : MOST_DAYS_TO_DELIVERY);
        }
        return expiry == null
                || Math.abs(maturity.nearestMonth().until(YearMonth.from(expiry), ChronoUnit.MONTHS))
                        <= MOST_MONTHS_APART;
    }
}
