package org.shortfall.protocol;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DatabindContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.annotation.JsonTypeIdResolver;
import com.fasterxml.jackson.databind.exc.InvalidFormatException;
import com.fasterxml.jackson.databind.exc.InvalidTypeIdException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedParameter;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.databind.jsontype.impl.TypeIdResolverBase;
import com.fasterxml.jackson.dataformat.smile.SmileGenerator;
import com.fasterxml.jackson.dataformat.smile.databind.SmileMapper;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Constructor;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Added;
import org.shortfall.model.CashMovement;
import org.shortfall.model.ExecutionBust;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Input;
import org.shortfall.model.InputKind;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.SettledRange;
import org.shortfall.model.Side;
import org.shortfall.protocol.service.Query;

/**
 * Codes records as Smile, Jackson's binary JSON. An {@link Input} is wrapped in its {@linkplain InputKind stored name}.
 * A {@link Query} is never stored, and is wrapped in its class's name. A component may be null only if it is marked
 * {@link Nullable}.
 */
public final class Smile {
    /** How the refusal of an unreadable record begins, in earlier releases too. */
    public static final String MALFORMED = "a record is malformed: ";

    private static final ObjectMapper MAPPER = SmileMapper.builder()
            .enable(SmileGenerator.Feature.CHECK_SHARED_STRING_VALUES)
            .disable(SmileGenerator.Feature.ENCODE_BINARY_AS_7BIT)
            .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
            .annotationIntrospector(new ComponentRules())
            .visibility(PropertyAccessor.GETTER, JsonAutoDetect.Visibility.NONE)
            .visibility(PropertyAccessor.IS_GETTER, JsonAutoDetect.Visibility.NONE)
            .visibility(PropertyAccessor.FIELD, JsonAutoDetect.Visibility.ANY)
            .addModule(new JavaTimeModule())
            .addModule(new NumberModule())
            .addMixIn(Input.class, NamedByKind.class)
            .addMixIn(Query.class, NamedByClass.class)
            .build();

    private Smile() {}

    /** The first use of each class takes tens of milliseconds, which a network loop can't spare. */
    public static void warmUp() {
        decode(encode(new Query.Status()), Query.class);
        ExecutionId id = new ExecutionId("s", LocalDate.EPOCH, "e", "a", Side.BUY);
        Input[] frequent = {
            new SettledRange("s", 0, 0), new CashMovement("s", 0, "a", BigDecimal.ZERO, "c"), new ExecutionBust(id, "r")
        };
        decodeList(encode(frequent), Input.class);
    }

    public static byte[] encode(Object value) {
        try {
            return MAPPER.writeValueAsBytes(value);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static <T> T decode(byte[] bytes, Class<T> type) {
        return type.cast(decode(bytes, MAPPER.constructType(type)));
    }

    public static <T> List<T> decodeList(byte[] bytes, Class<T> elementType) {
        Object[] elements = (Object[]) decode(bytes, MAPPER.constructType(elementType.arrayType()));
        return Arrays.stream(elements)
                .map(Smile::present)
                .map(elementType::cast)
                .toList();
    }

    private static Object decode(byte[] bytes, JavaType type) {
        try {
            return present(MAPPER.readValue(bytes, type));
        } catch (IOException e) {
            if (e.getCause() instanceof InvalidInputException refusal) {
                throw refusal;
            }
            String cause = e instanceof JsonProcessingException json ? json.getOriginalMessage() : e.getMessage();
            String message = MALFORMED + cause;
            throw namesSomethingUnknown(e) ? new UnknownFormatException(message) : new InvalidInputException(message);
        }
    }

    private static boolean namesSomethingUnknown(IOException failure) {
        return failure instanceof InvalidTypeIdException
                || failure instanceof UnrecognizedPropertyException
                || (failure instanceof InvalidFormatException value
                        && value.getTargetType().isEnum());
    }

    private static Object present(@Nullable Object value) {
        if (value == null) {
            throw new InvalidInputException("a record is null");
        }
        return value;
    }

    @JsonTypeInfo(use = JsonTypeInfo.Id.CUSTOM, include = JsonTypeInfo.As.WRAPPER_OBJECT)
    @JsonTypeIdResolver(WithinPackage.class)
    private interface NamedByClass {}

    @JsonTypeInfo(use = JsonTypeInfo.Id.CUSTOM, include = JsonTypeInfo.As.WRAPPER_OBJECT)
    @JsonTypeIdResolver(StoredNames.class)
    private interface NamedByKind {}

    static final class StoredNames extends TypeIdResolverBase {
        @Override
        public String idFromValue(Object value) {
            return InputKind.of((Input) value).storedName();
        }

        @Override
        public String idFromValueAndType(Object value, Class<?> type) {
            return idFromValue(value);
        }

        @Override
        public @Nullable JavaType typeFromId(DatabindContext context, String id) {
            return InputKind.storedAs(id)
                    .map(kind -> context.constructType(kind.type()))
                    .orElse(null);
        }

        @Override
        public JsonTypeInfo.Id getMechanism() {
            return JsonTypeInfo.Id.CUSTOM;
        }
    }

    /** Names a class within its interface's package, so that a message can't ask for any other. */
    static final class WithinPackage extends TypeIdResolverBase {
        private Class<?> base = Object.class;

        @Override
        public void init(JavaType baseType) {
            base = baseType.getRawClass();
        }

        @Override
        public String idFromValue(Object value) {
            return idFromValueAndType(value, value.getClass());
        }

        @Override
        public String idFromValueAndType(@Nullable Object value, Class<?> type) {
            return type.getName().substring(type.getPackageName().length() + 1);
        }

        @Override
        public @Nullable JavaType typeFromId(DatabindContext context, String id) {
            try {
                Class<?> type = Class.forName(base.getPackageName() + "." + id, false, base.getClassLoader());
                return base.isAssignableFrom(type) ? context.constructType(type) : null;
            } catch (ClassNotFoundException e) {
                return null;
            }
        }

        @Override
        public JsonTypeInfo.Id getMechanism() {
            return JsonTypeInfo.Id.CUSTOM;
        }
    }

    private static final class ComponentRules extends JacksonAnnotationIntrospector {
        @Override
        public JsonSetter.Value findSetterInfo(Annotated member) {
            if (member instanceof AnnotatedParameter parameter
                    && parameter.getMember() instanceof Constructor<?> constructor
                    && constructor.getDeclaringClass().isRecord()
                    && isRequired(constructor.getDeclaringClass(), parameter.getIndex())) {
                return JsonSetter.Value.construct(Nulls.FAIL, Nulls.FAIL);
            }
            return super.findSetterInfo(member);
        }

        @Override
        public JsonInclude.Value findPropertyInclusion(Annotated member) {
            return member.hasAnnotation(Added.class)
                    ? JsonInclude.Value.construct(
                            member.getRawType().isPrimitive()
                                    ? JsonInclude.Include.NON_DEFAULT
                                    : JsonInclude.Include.NON_NULL,
                            JsonInclude.Include.ALWAYS)
                    : super.findPropertyInclusion(member);
        }

        private static boolean isRequired(Class<?> type, int index) {
            var components = Objects.requireNonNull(type.getRecordComponents());
            return index < components.length
                    && !components[index].getType().isPrimitive()
                    && !components[index].getAnnotatedType().isAnnotationPresent(Nullable.class);
        }
    }
}
