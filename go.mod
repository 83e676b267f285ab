module github.com/civet-labs/cutlog

go 1.26
