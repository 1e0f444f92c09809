package org.shortfall.client.span;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.shortfall.model.Decimals;
import org.shortfall.model.InvalidInputException;

/** A small part of an XML file, such as one contract, with typed access to its children. */
record Element(String name, int line, String text, List<Element> children) {
    private static final Pattern NUMBER =
            Pattern.compile("[-+]?([0-9]{1,12}(\\.[0-9]{0,20})?|\\.[0-9]{1,20})([eE][-+]?0*[0-9]{1,2})?");

    private static final int MOST_PLACES = 20;
    private static final int MOST_SCALED_DIGITS = 18;

    /** One whose children are still to be read. */
    Element(String name, int line) {
        this(name, line, "", new ArrayList<>());
    }

    Stream<Element> all(String child) {
        return children.stream().filter(each -> each.name.equals(child));
    }

    Stream<Element> descendants() {
        return children.stream().flatMap(each -> Stream.concat(Stream.of(each), each.descendants()));
    }

    boolean has(String child) {
        return all(child).findAny().isPresent();
    }

    Element one(String child) {
        List<Element> found = all(child).toList();
        if (found.size() != 1) {
            throw refusal("needs one <%s>, and has %d".formatted(child, found.size()));
        }
        return found.getFirst();
    }

    String textOf(String child, String otherwise) {
        return has(child) ? one(child).text : otherwise;
    }

    long scaledOf(String child, long otherwise) {
        return has(child) ? one(child).scaled(Decimals.PLACES) : otherwise;
    }

    BigDecimal decimal() {
        if (!NUMBER.matcher(text).matches()) {
            throw refusal("is not a number: " + text);
        }
        BigDecimal value = new BigDecimal(text);
        return value.setScale(Math.clamp(value.scale(), 0, MOST_PLACES), RoundingMode.HALF_EVEN);
    }

    /** A rate of class 1, for the class that this factor derives from it. */
    BigDecimal times(BigDecimal factor) {
        BigDecimal product = decimal().multiply(factor);
        return product.setScale(Math.clamp(product.scale(), 0, MOST_PLACES), RoundingMode.HALF_EVEN);
    }

    boolean isTrue(String child) {
        return Set.of("1", "true").contains(textOf(child, "0"));
    }

    /** In units of so many decimal places, rounded half to even. */
    long scaled(int places) {
        BigDecimal value = decimal().movePointRight(places).setScale(0, RoundingMode.HALF_EVEN);
        if (value.precision() > MOST_SCALED_DIGITS) {
            throw refusal("is too large: " + text);
        }
        return value.longValueExact();
    }

    int whole() {
        if (!text.matches("[0-9]{1,9}")) {
            throw refusal("is not a whole number: " + text);
        }
        return Integer.parseInt(text);
    }

    /** Those of these children that are for rate class 1. */
    Stream<Element> ofBaseRate(String child) {
        return all(child).filter(each -> each.one("r").whole() == 1);
    }

    InvalidInputException refusal(String cause) {
        return new InvalidInputException("line %d: <%s> %s".formatted(line, name, cause));
    }
}
