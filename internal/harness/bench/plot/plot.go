// Package plot renders line charts with a logarithmic vertical axis as SVG.
package plot

import (
	"bytes"
	"fmt"
	"html"
	"math"
	"strconv"
)

// The size of the image and the edges of the plot area, in pixels.
const (
	width, height            = 960, 440
	left, right, top, bottom = 70, 930, 70, 385
)

var (
	seriesColors = []string{"#d55e00", "#0072b2", "#e69f00", "#56b4e9", "#009e73", "#cc79a7"}
	bandColors   = []string{"#e4e4e4", "#f6d3e6"}
)

// Point is one observation. A point whose Y is not positive is omitted.
type Point struct{ X, Y float64 }

// Series is one line.
type Series struct {
	Name   string
	Points []Point
}

// Bands are shaded ranges of the horizontal axis that share one legend entry.
type Bands struct {
	Name   string
	Ranges [][2]float64
}

// Chart has a horizontal axis that starts at 0.
type Chart struct {
	Title, XLabel, YLabel string
	Series                []Series
	Bands                 []Bands
	// ShowPoints marks each point on the lines.
	ShowPoints bool
}

// canvas maps values to pixels. The vertical axis spans whole powers of ten.
type canvas struct {
	bytes.Buffer
	maximumX                         float64
	minimumExponent, maximumExponent float64
	legendOffset                     int
}

// RenderSVG returns a self-contained SVG document.
func (c Chart) RenderSVG() []byte {
	canvas := newCanvas(c.Series)
	fmt.Fprintf(canvas, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="13">`+"\n",
		width, height)
	canvas.drawRectangle(0, 0, width, height, "white")
	canvas.drawText(left, 26, `font-size="16"`, c.Title)
	for index, bands := range c.Bands {
		canvas.drawBands(bands, bandColors[index%len(bandColors)])
	}
	canvas.drawAxes(c.XLabel, c.YLabel)
	for index, series := range c.Series {
		canvas.drawSeries(series, seriesColors[index%len(seriesColors)], c.ShowPoints)
	}
	canvas.WriteString("</svg>\n")
	return canvas.Bytes()
}

func newCanvas(allSeries []Series) *canvas {
	c := &canvas{maximumX: 1, maximumExponent: 1}
	for _, series := range allSeries {
		for _, point := range series.Points {
			if point.Y > 0 {
				c.maximumX = max(c.maximumX, point.X*1.02)
				c.minimumExponent = min(c.minimumExponent, math.Floor(math.Log10(point.Y)))
				c.maximumExponent = max(c.maximumExponent, math.Ceil(math.Log10(point.Y)))
			}
		}
	}
	return c
}

func (c *canvas) scaleX(value float64) float64 { return left + (right-left)*min(value/c.maximumX, 1) }

func (c *canvas) scaleY(value float64) float64 {
	return bottom - (bottom-top)*(math.Log10(value)-c.minimumExponent)/(c.maximumExponent-c.minimumExponent)
}

func (c *canvas) drawAxes(xLabel, yLabel string) {
	for exponent := c.minimumExponent; exponent <= c.maximumExponent; exponent++ {
		for _, factor := range []float64{1, 2, 5} {
			if value := factor * math.Pow10(int(exponent)); factor == 1 || exponent < c.maximumExponent {
				c.drawRectangle(left, c.scaleY(value), right-left, 0.5, "#bbb")
				c.drawText(left-8, c.scaleY(value)+4, `text-anchor="end"`, strconv.FormatFloat(value, 'f', -1, 32))
			}
		}
	}
	step := math.Pow10(int(math.Log10(c.maximumX)))
	if c.maximumX/step < 2 {
		step /= 5
	} else if c.maximumX/step < 5 {
		step /= 2
	}
	for value := 0.0; value <= c.maximumX; value += step {
		c.drawRectangle(c.scaleX(value), bottom, 1, 5, "#555")
		c.drawText(c.scaleX(value), bottom+20, `text-anchor="middle"`, strconv.FormatFloat(value, 'f', -1, 32))
	}
	c.drawText((left+right)/2, height-12, `text-anchor="middle"`, xLabel)
	c.drawText(-(top+bottom)/2, 18, `text-anchor="middle" transform="rotate(-90)"`, yLabel)
}

func (c *canvas) drawBands(bands Bands, color string) {
	for _, band := range bands.Ranges {
		c.drawRectangle(c.scaleX(band[0]), top, max(c.scaleX(band[1])-c.scaleX(band[0]), 1), bottom-top, color)
	}
	if len(bands.Ranges) > 0 {
		c.drawLegendEntry(bands.Name, color)
	}
}

func (c *canvas) drawSeries(series Series, color string, showPoints bool) {
	var coordinates []byte
	for _, point := range series.Points {
		if point.Y <= 0 {
			continue
		}
		x, y := c.scaleX(point.X), c.scaleY(point.Y)
		coordinates = fmt.Appendf(coordinates, "%.1f,%.1f ", x, y)
		if showPoints {
			c.drawRectangle(x-3, y-3, 6, 6, color)
		}
	}
	if len(coordinates) > 0 {
		fmt.Fprintf(c, `<polyline fill="none" stroke="%s" stroke-width="1.5" stroke-linejoin="round" points="%s"/>`+"\n",
			color, coordinates)
		c.drawLegendEntry(series.Name, color)
	}
}

func (c *canvas) drawLegendEntry(name, color string) {
	x := float64(left + c.legendOffset)
	c.drawRectangle(x, top-28, 12, 12, color)
	c.drawText(x+17, top-17, "", name)
	c.legendOffset += 36 + 7*len(name)
}

func (c *canvas) drawRectangle(x, y, rectangleWidth, rectangleHeight float64, color string) {
	fmt.Fprintf(c, `<rect x="%.1f" y="%.1f" width="%.1f" height="%.1f" fill="%s"/>`+"\n", x, y, rectangleWidth, rectangleHeight, color)
}

func (c *canvas) drawText(x, y float64, attributes, text string) {
	fmt.Fprintf(c, `<text x="%.1f" y="%.1f" %s>%s</text>`+"\n", x, y, attributes, html.EscapeString(text))
}
