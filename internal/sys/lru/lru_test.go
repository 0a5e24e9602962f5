package lru_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/corvane-telemetry/stemma/internal/sys/lru"
)

// kept returns those of the keys a to d that the cache has.
func kept(c *lru.Cache[rune, int]) (keys string) {
	for _, key := range "abcd" {
		if _, ok := c.Get(key); ok {
			keys += string(key)
		}
	}
	return keys
}

func full() *lru.Cache[rune, int] {
	c := lru.New[rune, int](30)
	for i, key := range "abc" {
		c.Put(key, i, 10)
	}
	return c
}

func TestTheLeastRecentlyUsedValuesMakeRoom(t *testing.T) {
	c := full()
	c.Get('a')
	c.Put('d', 3, 15)
	assert.Equal(t, "ad", kept(c))
	assert.EqualValues(t, 25, c.Bytes())
}

func TestAReplacedOrRemovedValueGivesItsBytesBack(t *testing.T) {
	c := full()
	c.Put('b', 7, 4)
	c.Remove('a')
	value, _ := c.Get('b')
	assert.Equal(t, 7, value)
	assert.Equal(t, "bc", kept(c))
	assert.EqualValues(t, 14, c.Bytes())
}

func TestAValueThatIsTooLargeDropsOnlyTheOneItReplaces(t *testing.T) {
	c := full()
	c.Put('b', 7, 31)
	assert.Equal(t, "ac", kept(c))
}

func TestANilCacheKeepsNothing(t *testing.T) {
	var c *lru.Cache[rune, int]
	c.Put('a', 1, 1)
	c.Remove('b')
	assert.Empty(t, kept(c))
	assert.Zero(t, c.Bytes())
}
