package org.shortfall.model.naming;

import java.time.LocalDate;
import java.time.Month;
import org.shortfall.model.Instrument;

/** The exchange holidays that can fall on a month's third Friday, and so move its standard options to the Thursday. */
final class FridayHolidays {
    /** The US exchanges first closed for Juneteenth in this year. */
    private static final int FIRST_JUNETEENTH = 2022;

    private FridayHolidays() {}

    /** @param currency that of the option, which shows whether it is listed in the US */
    static boolean include(LocalDate friday, String currency) {
        return friday.equals(easter(friday.getYear()).minusDays(2))
                || (currency.equals(Instrument.BASE_CURRENCY) && isJuneteenth(friday));
    }

    /** When 19 June is a Saturday, it is observed on the Friday before. */
    private static boolean isJuneteenth(LocalDate friday) {
        return friday.getYear() >= FIRST_JUNETEENTH
                && friday.getMonth() == Month.JUNE
                && (friday.getDayOfMonth() == 18 || friday.getDayOfMonth() == 19);
    }

    /** The anonymous Gregorian algorithm. */
    private static LocalDate easter(int year) {
        int golden = year % 19;
        int century = year / 100;
        int moon = (19 * golden + century - century / 4 - (century - (century + 8) / 25 + 1) / 3 + 15) % 30;
        int toSunday = (32 + 2 * (century % 4) + 2 * (year % 100 / 4) - moon - year % 4) % 7;
        int weeksBack = (golden + 11 * moon + 22 * toSunday) / 451;
        return LocalDate.of(year, Month.MARCH, 22).plusDays(moon + toSunday - 7L * weeksBack);
    }
}
