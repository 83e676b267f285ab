package client

import (
	"go/ast"
	"go/parser"
	"go/token"
	"reflect"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAliasCommentsNameEveryField(t *testing.T) {
	file, err := parser.ParseFile(token.NewFileSet(), "types.go", nil, parser.ParseComments)
	require.NoError(t, err)
	comments := map[string]string{}
	for _, declaration := range file.Decls {
		if group, isGroup := declaration.(*ast.GenDecl); isGroup && group.Tok == token.TYPE {
			comments[group.Specs[0].(*ast.TypeSpec).Name.Name] = group.Doc.Text()
		}
	}
	for name, value := range map[string]any{
		"Head": Head{}, "Entry": Entry{}, "DirectoryEntry": DirectoryEntry{}, "File": File{},
		"Difference": Difference{}, "Conflict": Conflict{}, "Outcome": Outcome{}, "Receipt": Receipt{},
		"PublishedChange": PublishedChange{}, "PublishedOperation": PublishedOperation{},
		"HistoryFilter": HistoryFilter{}, "HistoryEvent": HistoryEvent{},
		"Tag": Tag{}, "ClusterStatus": ClusterStatus{}, "NodeStatus": NodeStatus{}, "Error": Error{},
	} {
		aliased := reflect.TypeOf(value)
		for _, field := range reflect.VisibleFields(aliased) {
			if outer := aliased.Field(field.Index[0]); comments[outer.Name] != "" {
				field = outer // an embedded public type has its own comment
			}
			if field.IsExported() && (!field.Anonymous || comments[field.Name] != "") {
				assert.Regexp(t, `\b`+field.Name+`\b`, comments[name], "the comment of %s", name)
			}
		}
	}
}

func TestReleasedComparableTypesStayComparable(t *testing.T) {
	for _, value := range []any{
		Head{}, Entry{}, DirectoryEntry{}, Difference{}, Conflict{}, HistoryFilter{}, HistoryEvent{}, Tag{}, NodeStatus{},
	} {
		assert.True(t, reflect.TypeOf(value).Comparable(), "%T", value)
	}
}
