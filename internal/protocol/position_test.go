package protocol

import (
	"reflect"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/platform/codec"
)

var positionFieldPattern = regexp.MustCompile(`(Positions?|Entry\.Version)$`)

// visitIntegers gives each pointer and slice in value one element, and calls visit for each uint64 with its type and field name.
func visitIntegers(value reflect.Value, name string, visit func(reflect.Value, string)) {
	switch kind := value.Kind(); {
	case !value.CanSet():
	case kind == reflect.Uint64:
		visit(value, name)
	case kind == reflect.Struct:
		for index := range value.NumField() {
			visitIntegers(value.Field(index), value.Type().Name()+"."+value.Type().Field(index).Name, visit)
		}
	case kind == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		visitIntegers(value.Elem(), name, visit)
		value.SetZero()
	case kind == reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 1, 1))
		visitIntegers(value.Index(0), name, visit)
		value.SetZero()
	}
}

func TestEveryPositionInAResponseIsReportedByDecoding(t *testing.T) {
	const expected = uint64(7)
	fieldCount := 0
	for _, construct := range callConstructors {
		if construct == nil {
			continue
		}
		_, response := construct()
		visitIntegers(reflect.ValueOf(response).Elem(), "", func(field reflect.Value, name string) {
			// The view of a pending restore may have an anchor at a position that the restore drops.
			if !positionFieldPattern.MatchString(name) || name == "Anchor.Position" {
				return
			}
			fieldCount++
			field.SetUint(expected)
			defer field.SetZero()
			_, decoded := construct()
			// The other fields are zero, which a type may refuse after it has decoded the position.
			position, err := codec.DecodeWithMaxPosition(codec.Append(nil, response), decoded)
			assert.Equal(t, expected, position, "%s in %T must be coded with Coder.Position; decoding error: %v", name, response, err)
		})
	}
	require.Greater(t, fieldCount, 10)
}
